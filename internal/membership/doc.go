// Package membership maintains the view: it admits nodes, renews their leases,
// declares them dead, has them fenced and removes them.
//
// Machine is the whole protocol as a deterministic state machine without I/O.
// It builds on the packages detector, replicated and store, and package runner drives it.
// docs/membership.md describes the protocol and its assumptions.
//
// # Large clusters
//
// Start all nodes at once, whatever their number. Above 64 nodes, the work that reaches the coordinator is limited as
// below. The times grow linearly from 64 nodes, and are given for the default failure_timeout. Before a node has
// joined, and while others join, node numbers stand for the size, so number a small cluster's nodes from 1. Each rule
// is listed with its value at 1,000 nodes.
//
//   - A starting node waits a random time: Up to 4 s with an empty disk, otherwise 1 s
//   - Unless it may be a successor, it asks one seed at a time, which sends joiners on as the coordinator completes
//     their handshakes: 16 for each seed
//   - Admissions share views, and wait until nine tenths of the members have absorbed the last: 256 nodes for each
//     view, at least 2 s apart
//   - Other changes are spaced after a burst of six: 1 s
//   - A state or change is compressed once for all members, and is not repeated at once: Repeated after 3 s
//   - Leader's silence before an election; time before it steps down: 2.5 to 3 s; 5 s. Up to 3.5 s more after it has
//     been slow
//   - A new coordinator calls its members, whose timeouts start with the call: 160 at a time
//   - A member waits for that call before it asks the voters: 12 to 24 s
//   - restart_timeout is extended: By 18 s
//
// The size includes the workers, except for the spacing of the servers' changes. A worker's number is no hint, and it
// starts without delay. A change that concerns only workers has a rate limit of its own; see workerPlanner.
//
// After an election, members that have not been called when their leases end are suspended until they are. The
// coordinator keeps one connection for each member; others are closed after 18 to 36 s without traffic, except
// between voters. An address without a connection is forgotten after as long again. A node starts to probe at most 48
// members in each 0.5 s.
//
// # Formats
//
// A frame on a connection is a little-endian 32-bit length, at most 64 MiB, and a JSON object, or for a renewal or
// a grant a CBOR map with the same keys. In a large cluster the DEFLATE-compressed JSON of an update's state or changes
// may follow that map. The dialer's first frame
// has its advertised address instead. The TLS handshake selects the protocol version, as for all peer connections.
// Unknown fields are ignored. Log entries and updates hold the results of a change, so different releases cannot
// apply one differently. A view has at most 4,096 members.
//
// # Catching up
//
// A restarted voter reads the term and log of enough other voters to meet every quorum. It has that many of them
// store a term two above the highest, which causes one election, and adopts that term and the best log. The stamp
// holds the database's inode and change time and the machine's boot ID, so no copy matches it. With a valid stamp,
// the voter counts its own disk after one renewal interval, unless a seed has seen a later state.
//
// loftlock recover starts a new generation, and other nodes discard their old state when they meet it. The cluster ID
// derives from the key with which the cluster was created, and stays in each data directory when the key changes.
package membership
