# A starved server kept its roles

A model-made test put single daemons of ten on a core with busy processes, without `high_priority`. One starved coordinator kept its term while all nine healthy nodes were suspended, and starved
servers caused waits of 28 to 42 s. I staged both with `bench`: the daemon is moved to a core with N shell loops, and the others share two or three cores. Each figure is one run.

## The coordinator

With 100 loops and 12 more each second, the coordinator kept its term until four healthy nodes were suspended. With 400 at once it was replaced in 1.4 s. So the fault needs delays that grow slowly:

- The voters lengthen their election timeouts to 3 s for a slow leader, and a lease needs two of its wake-ups.
- The rule for late quorum checks ran only after a check of under 1 s, which such a coordinator never has.

Each renewal now has the daemon's lag. A coordinator whose lag is 120 ms, and four times that of another voter, hands over, with or without a recent check. On the same ramp, still with a threshold
of 200 ms, it did so 16 s before the old one lost its term, and no healthy node was suspended.

In the simulator, the coordinator's pauses grow from 0.3 to 2.7 s. Of 80 runs each, these suspended a healthy node:

| Growth of each pause, s | 0.1 to 0.3 | 0.4 | 0.5 | 0.7 | 1 |
|---|---|---|---|---|---|
| Without the rule | 80 | 80 | 80 | 12 | 16 |
| From a lag of 200 ms | 0 | 5 | 80 | 12 | 16 |
| From 120 ms | 0 | 0 | 0 | 0 | 1 |

My first lag was the sum of the timers' delays. The coordinator has several times as many timers, so it handed over in a simulated cluster that was equally slow everywhere, which is how
[earlier attempts](saturation.md) collapsed. Samples are now weighted by their intervals. No rule for a death reads the lag.

## A master

Repeated demotions already took a starved server's shards, but each promotion left it its groups. The coordinator now drains it, with the checks of an operator's drain, while its daemon keeps serving clients.

| Load; loops | Healthy nodes' p99 without a conflict, ms: not drained | While the groups move | Drained |
|---|---|---|---|
| 5 servers and 15 workers, 16,000 operations a second; 80 | 300 to 1,700, and 2 to 12 s with a conflict | 1,200 to 1,800 | 1 to 12, and 0.2 to 1.8 s with a conflict |
| 10 servers, 20,000; 70 | 150 to 340 | 490 to 680 | 28 to 59 |
| 10 servers, 20,000; 150 | 430 to 1,900 | 680 to 3,800 | Not reached in 40 s |

The moves took 10 to 15 s. The last two rows are of a prototype that drained any slow server. In the last, the longest wait rose from 6 to 12 s: the daemon could not even serve its own
clients, and their local grants became remote. So only a server that works mostly as a master is drained.

The costs: a drained server loses its pins and its vote, and the moves delay requests more than the lag alone. A new coordinator continues a drain only if the lag persists.

## What remains

In the last row, requests waited up to 40 s with either version. Those were the starved node's own, and others that had a ticket behind its clients' locks. A release overtakes only
16 KiB of a client's deferred requests, and otherwise waits in its socket, which is probably the cause. Moving roles cannot end that.

Above 256 members the handover still waits 48 s, since a coordinator's own work can be its lag there, and no drain starts during an overload of the whole cluster. If all voters are starved, no
successor is faster, so `K/backlog` and `K/rack_fails` remain. `K/overload` is a pause beyond the failure timeout, which nobody can tell from a failure.

Tests: `TestStarvedCoordinatorHandsOverBeforeALeaseEnds`, `TestSlowMasterIsDrainedUntilItRecovers`, `TestSlowMasterReturnsWhenOthersDrain` and `TestLagMovesNoRoleWithoutAGain`.
