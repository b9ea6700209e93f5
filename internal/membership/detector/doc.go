// Package detector decides which members have failed. It does no I/O and reads no clock. Every node runs a Prober,
// and the coordinator runs a Detector, which tells the Probers what to probe and evaluates their results.
//
// These are all of its rules. T is the failure timeout, and a probe round lasts T/12.
//
//  1. Time counts only while the coordinator has a quorum. The voters keep a Snapshot of all counts, so that neither
//     a stall nor an election restarts one. Each voter sends its Snapshot to a new coordinator.
//     While messages wait for the coordinator itself, a suspicion starts later by that delay. From T/2 of it,
//     a renewal without a lease counts as one with a lease.
//  2. A member is a suspect once it has shown no lease for T/4, or its address refuses a connection. The other voters
//     then probe it. It is dead if a majority of them is refused, or if a majority has had no answer for T/2 and it
//     has shown no lease for T. While others wait for it, shorter outages in quick succession add up to that T.
//     The member's own pauses of up to T/2 do not. A refusal too needs that T if the member can have a successor.
//  3. A coordinator hands over if other voters reach a suspect that it does not, if its quorum checks are repeatedly
//     late, if it loses probes of several members, if messages wait T/2 for it, or if it is an end of a broken link.
//     Above 256 members, the first needs 3/4 T without an answer to its own probes, and the next three must last for 8 T.
//     Above 64, starved voters have the same effect on the first, and the next three do not count.
//     A suspect that then has no lease for another T is dead.
//  4. With more suspects than the memory reserve covers, a refusal is not enough, one voter that reaches a suspect
//     overrules the majority, and a coordinator without a second observer waits. Members that are late in large
//     numbers are not declared dead while others of them return. No suspicion that a majority confirms outlasts 4 T.
//  5. When a member reports that a peer acknowledges no lock traffic, both probe each other and further peers. The
//     link is broken if those probes fail across it for T/2, if only one end loses probes to most peers, or if the
//     report lasts for 5/4 T (13/4 T under congestion). The end with more failures is dead. A local cause
//     of its failed dials counts as one. In a tie, half-open connections show the end with a firewall rule.
//  6. An outage is evidence only for rule 2. If members were silent in large numbers, rules 3 and 5 see no probe from
//     or to them from before their return, and count none of that time. A link also loses the 7/12 T before it,
//     which cover the start of that outage and a reconnection after the last. Nor is one run of missed probes packet loss,
//     unless lock traffic is overdue.
//  7. Once a verdict has spared several members, an end that fails to reach them loses against one that reaches them.
//     So a partition between two groups removes only one of them.
//  8. A server is slow beside another if its lag, the mean recent delay of its timers or its event loop, is four times
//     as long. From 120 ms, a coordinator that is slow beside a voter hands over, like a late one under rule 3. From 50 ms,
//     a server that has been slow beside most for 8 s, and works mostly as a master, is drained until it has not been slow
//     for 10 T. At most a third of the servers are.
//
// Those rules count only servers, and only servers are observers or further peers. These apply to workers:
//
//   - A worker is a suspect as under rule 2. The observers probe up to 32 suspects, and at least 4 of each site up to 64.
//     A suspect is dead after T if a majority has no answer from it, or from most of its site's probed suspects.
//   - If 4 workers of a rack or site, and 1% of them, are suspects at once, that is a mass failure. If it leaves under a
//     quarter of them, or the coordinator is late or new, they are dead only after 3/2 T. While others of that rack or site return, that extends up to 2 T.
//   - A worker that only the coordinator misses is dead after 3/2 T. If 4 are missed, the coordinator first hands over.
//     No suspicion outlasts 4 T, except while the suspects of a mass failure answer the coordinator's own probes.
//   - The worker of a broken link is dead, unless the server fails more other servers than the worker does,
//     or a larger share of its peers.
//
// Above 256 members, or 64 with starved voters, an overload suspends handovers, the verdicts on links and those on the suspects of a mass failure,
// for up to 20 T. It starts when 5% of the members are late and 8 late ones have renewed within T, or the term is
// younger than T/2. It lasts while 2 late ones renew in each T.
package detector
