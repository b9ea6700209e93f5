// Package placement decides where groups are mastered. It holds policy only:
// its functions take metrics and return choices, and no promise depends on them.
//
// # When a group moves
//
// The master decides from its own counts. The target decides from its own memory. Both are current; load reports only
// choose whom to ask. The triggers are:
//
//   - affinity: A group whose move saves more packets than it costs; see below. The target is its user, and accepts up
//     to 1.24 × its share, or up to 1/256 of its cap.
//   - balance: Groups from 1.18 × the node's share of mastered bytes down to 1.08 ×: cold ones, the largest first, and
//     busy or delegated ones if those do not suffice. The node's own busy groups move only above 1.25 ×. The
//     target is the better of two random nodes, and accepts up to 1.03 × its share, and 8% below the source.
//   - balance: The same, from a node above its share, when asked. The target is a node below 0.8 × its share, which
//     asks until it has 0.95 ×, and accepts up to 4% below the source.
//   - memory: Cold groups, then busy ones, above the shed level. Any group within 3% of the cap from a refusal. The
//     target is the better of two random nodes, and accepts up to 95% of its shed level, or 1.5% below the source up
//     to 97.5% of its admission watermark.
//   - load: Busy shared groups, from a master with over 10,000 operations a second and three times the mean. The
//     target is the better of two random nodes, and accepts up to twice the mean rate.
//   - drain: Every group of a draining node. The target is the better of two random nodes, and accepts up to its
//     rebuild limit.
//   - operator: The group named to loftlock remaster. The target is the named node, and accepts up to its admission
//     watermark.
//
// A node's share is proportional to its cap. The shed level is the shed watermark, or 1.08 times the cluster's mean
// usage if that is higher, so that a nearly full cluster fills evenly before any node refuses. A new group goes to
// its first user while that node is below 1.10 times its share. A dead node's group goes to its directory node while
// that node is below its shed level, which spreads the groups in proportion to the caps. Otherwise it goes to the
// better of two random nodes. The first three that are asked may decline it for being above 1.30 times their share.
//
// # Affinity
//
// A visit is one node's requests for one file within 50 ms, or its requests that arrive together. A run is the
// consecutive visits of one node to a group. A remote visit costs three packets, and the smallest move three visits.
//
// Each node's Forecast measures how often runs continue: by their length, by the length of the group's previous run,
// by whether the group is shared, and by whether they have paused. A group moves at the visit from which that saves
// most, if the forecasts of both the master and the target agree. Without samples, that is the third visit, the second
// after a pause, or the first after another node's run of four. It is never later than the twelfth.
//
// The group's current or previous run must also be as long as the rest of the cost:
//
//   - One visit for each 32 KiB.
//   - The redirects of its other users of the last 17 s. A group with about 14 users or 3 delegates stays.
//   - Each move or rejected offer doubles the cost, and each 8.6 s undo one doubling. That stops while the
//     master's clients and another node's take turns.
//
// # Joins and leveling
//
// A new or restarted node gets its directory shards with the view that admits it. It then asks other nodes for a
// twentieth of its share each second. A node above 1.25 times its share sheds at the constant pace that reaches that
// ratio in 12 s. A busy node spreads these moves evenly over time, in batches of 64 KiB for one target.
//
// # Rate limits
//
//   - Each node has a budget for balance: its share of the mastered bytes in 20 s, and at least 512 KiB a second. A
//     move costs its size and 1 KiB. memory and drain moves have none, since the alternative is a refusal.
//   - A balance or memory offer carries the source's current figure, so a stale mean moves nothing between equal
//     nodes.
//   - A load report counts half after 5 s, and is adjusted for the bytes sent to that node since.
//   - No automatic move starts within 1 s of a view change.
//
// Empty groups and cached locations are kept for 20 s, and each sort takes at most 1/64 of the cap.
package placement
