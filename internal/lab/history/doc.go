// Package history records what clients sent and received, and checks such a
// record against Loftlock's seven promises.
//
// A history is a directory. Each client connection writes one session file
// (Writer), and whoever observes the cluster writes event files (EventLog).
//
// # Violations
//
// The checker reports these:
//
//   - Exclusion: While a client held a valid lock, another received a conflicting grant with a higher sequence number
//   - Sequence: A number is not above that of a grant received before the request, or of an earlier conflicting
//     grant; or it occurs twice. A new NL, CR or PR lock with AllowDelegation() may repeat the highest number, unless
//     a conflicting grant had it
//   - Retention: A client lost its locks although its node was neither stopped nor fenced; or, where a fence kills
//     clients, a suspended client's lock was regranted while it ran
//   - Order: Of two conflicting waiters, the higher ticket was granted first; or a request sent after a waiter had
//     its ticket passed it
//   - No loss: A request had no answer after the load process had waited 35 s, had two, or failed with an
//     undocumented error
//   - Cap: A daemon's peak lock memory exceeded its cap, or a refusal had no retry hint
//   - Resumption: A request got neither an answer nor a ticket for 30 s, or a waiter was granted over 30 s after the
//     last holder released or died. Time in a fault beyond one node's failure does not count
//
// A lock counts as held from its receipt to just before its release, and at most until the client last saw it valid.
// The last 50 ms of a killed client are therefore unchecked. After the traffic, an audit tries to take a held lock in
// every group of frames, so that a dropped idle lock becomes a violation. On separate machines, an overlap shorter
// than the clock uncertainty can go unnoticed. The checker needs about 2 GB of memory at most, and a
// temporary file of up to twice the history's size.
package history
