# The engine's side of a restart

## Problem

The requesters' records are the truth, and a daemon that exits takes its node's with it. Its clients know names, modes and handles, but nothing of fragments, seals,
delegations or carriers. The masters know those, except for the groups that the daemon mastered itself.

## Options

| Option | Result |
|---|---|
| Keep the engine's memory in a file | A crash in the middle of a step leaves it inconsistent, and an upgrade would need its layout |
| Mirror each record in shared memory | A second copy of 1.25 million records, and a cost for each operation |
| The same member ID with a reset link | The locks need no change of owner. But every test of whether a member is alive would need an epoch too |
| A new member that rebuilds its records from the clients, and answers collections for its predecessor | It must know each lock's fragment before the fragment's parent is rebuilt, and that rebuild needs its answer |
| A new member whose replays find their master as ordinary requests do | Chosen |

The partial copy of [takeover.md](takeover.md) made the last one small. A rebuild that lacks the predecessor is served only to replays, and ends by the ordinary path when the predecessor leaves the view.
Lookups, redirections, migrations and repeated requests needed no change.

## Choices

**Waiting requests come after all held locks.** A client can miss the failure of a request, whose handle then names another client's lock. And a conversion must not be granted against a lock
that a slower client has yet to replay.

**A partial copy may be sealed for the replay.** If only the predecessor had the seal, a directory's million files would otherwise land in one group. The new seal differs from the old one, so a child takes a replay without
the predecessor's record, and no other node gets the seal meanwhile. With two predecessors in one group nothing is sealed, because the first successor to finish could use that seal against the other's locks.

**No proof for each lock.** A keyed hash with each grant would let a partial copy refuse an invented lock, but not a released one, and would cost every operation.

**A try-lock that a predecessor's lock blocks is parked.** The client may have sent that release to the daemon that exited.

**A conversion between PR and CW stays PW until the client has read the grant.** The daemon used to downgrade at once, so a client that missed the grant replayed a mode that the master no longer had.
Letting the master accept either mode would not do: another node may hold CW by then.

**The witness also hands over the shards of a restarted node.** First uses in those shards had waited for the whole replay. A node that was demoted before its successor joined gets no such handover.

## What the simulator found

`TestSeedsWithRestarts` drops each client's last events and requests, restarts several nodes at once, and mixes that with demotions, migrations and deaths. The model is not told of a restart, so it requires
locks, sequence numbers and tickets to last.

- A predecessor's records arrived after its successor had replayed them. All messages of a replaced member are now dropped.
- Messages to it had no bound while rebuilds were repeated. They are dropped too.
- A request for several kinds lost its ticket if its master restarted next. Its earlier kinds are now granted with the adoption.
- Two successors waited for each other: one for a seal that only the other could get, and the other for a master that had been replaced. A requester now looks such a group up again, as after a death.
- An adopted range waiter was never examined again, and a conversion that was granted during the replay lost its notification.

## The search

`TestExploreRestart` replaces any of three daemons at any step of 12 scenarios, with its last event read or unread. A search of every order did not finish
its first scenario in 25 s, so levels 0 and 1 take one fixed order and those that differ from it by a bounded number of delayed channels, views or clients.

| Faults | Delays | States for each scenario | Result |
|---|---|---|---|
| One restart | 2 | 26,470 to 262,077 | No violation |
| One restart, a migration and any node's death | 0 | 10,694 to 35,355 | No violation |
| Two restarts | 0 | 8,858 to 21,399 in the 4 that pass | 8 scenarios violate the order; see below |

- Seed 1014826 had a deadlock victim behind a predecessor's waiter. Masters now pass no search on during a restart, and that alone makes the seed pass.

## Searches

`TestExploreRestart` lets a daemon exit at every step, with its last event read or unread. Every order of the messages did not finish in 25 s for one scenario, so the search takes one order
and a bounded number of delays.

| Search | States for each scenario |
|---|---|
| One restart, two delays | 26,470–262,077 |
| A restart, a migration and any node's death, no delay | 10,694–35,355 |

With two restarts it first reported a lost ticket, after a client had missed the answer to its replay. A real client cannot resume from there, since it switches sessions only at `Resumed`.
It loses its locks and is told, so the search now leaves that state out.

## Speed

1.25 million locks take 1.7 to 3.0 s on shared cores. The successor's profile is flat: 17% for taking the requests, 13% for rebuilding the groups of its own shards, 10% for the answers, 18% in system calls
and 6% in the map of replays. At the masters, the cache misses of `FindLock` are 14%. No single change would reach 2 s on slow machines, and I made none.

## Left

- `TestExploreRestart` leaves out the exit of a successor whose clients have not read `Resumed`. That is an [open bug](bug-second-exit-during-replay.md) with a test of its own.
- The files `bug-*.md` have the later fixes and what else is open.

## 96 nodes in turn

`loftlock bench --scenario studio --names mixed --nodes 96 --resources 3000000 --memory-cap 150MB --duration 150s --echo-duration 0 --faults rolling-restart`, on a2619b8 and a shared machine,
restarted 109 daemons during 249,000 operations a second, alternating SIGTERM and SIGKILL. Its 25 million grants had no violation or refusal. In the first round a daemon served again after
1.4 s in the median and 2.4 s at most. With one node always restarting, non-conflicting acquires had a p99 of 0.33 s and a p99.9 of 1.5 s, and the longest wait was 14.8 s.
