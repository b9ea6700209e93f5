# A restart near the cap failed waiters, or lost all locks

**Found by** a model-made review of [the earlier fix](bug-replay-lacks-memory.md).

**Symptom.** With 7 nodes at 74% of their caps, one restart failed up to 2,589 requests that had a ticket. Two or three restarts at once in a cluster of three at 56%,
or that of a single node at 60%, stalled the replay, and the clients lost their locks.

**Cause.** A replay took several times the memory of the locks that it restored:

| State | Bytes | Fix |
|---|---|---|
| A partial copy with a waiter, or with two predecessors, kept its transition | 768 for each group | It is compact too. The copies that await the same predecessors share their lists of waiters and queues |
| A waiter is repeated after its adoption or a rebuild, and a partial copy parked the repetition | About 900 for each waiter | The lock table answers that it still waits |
| A successor defers all waiters until the held locks are adopted | 132 for each waiter | Admission leaves room for that |
| Each client had 3,584 replays in flight, which took the reserve of a small cap | About 1 MB | The engine gets one for each 64 KiB of the cap |

**Fix.** See the table. The first change alone repaired one and two restarts. The next two together repaired three restarts and the single node with waiters,
and the last a single node of 16 MiB at 85%.

**Cost.** Beyond about 300,000 unanswered requests under a cap of 1.5 GB, each further one lowers its node's admission limit by 132 bytes.
With a waiter for every lock, a single node refuses at about 75% instead of 85%. A first version gave the replays only a quarter of the reserve,
with which one long queue got its neighbors refused (`TestFullQueueLeavesItsNeighborsAlone`).

**Tests.** `TestReplayOfSmallGroupsWithWaitersFitsUnderCap`, `TestSmallGroupsOfTwoPredecessorsFitUnderCap`, `TestNodeThatIsFullOfWaitersReplaysThem`,
`TestUnansweredReplaysOfHeldLocksAreLimitedByTheCap`.

**Later.** A successor that was at its record limit still failed the replay of a waiter. That happened in one of two runs in which all 7 nodes of a cluster that already refused locks
restarted at once: 1,409 waiters failed. [A reservation for the replay](bug-restart-of-full-cluster-stalls.md) has fixed it.

**Attempts.** Two others were built and dropped. In an engine test, a successor of 2 MiB was kept at its rebuild limit by external bytes, and failed 1,261 of 1,425 waiters.

| Change | Result |
|---|---|
| A replay may exceed the record limit by 1/32 | The expected failure passes, but 991 waiters still fail |
| A waiter's replay is not read until it fits | The replay stalled after 163 waiters for the whole simulated minute. Deferred waiters free their memory only after the last replay. A stall risks the held locks |
