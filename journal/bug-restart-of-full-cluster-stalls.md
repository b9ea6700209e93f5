# A restart of all nodes of a full cluster stalled, and got nodes fenced

**Found by** a model-made test of the upgrade of six full nodes. An engine test of 16 then showed it without an upgrade.

**Symptom.** One node rose to its rebuild limit, the others stayed in `replaying`, and were fenced. Waiters with a ticket were refused.

**Cause.** There were three, and each fails a case of the engine test by itself.

| Cause | Fix |
|---|---|
| A successor looked empty, so other nodes' groups took the memory of its own clients' locks | It reserves what its predecessor's clients took, and 132 bytes for each waiter. The daemon's memory record has that figure, and the reservation shrinks as the replay arrives |
| Rebuilds avoided replaying nodes, so the first node to finish got all groups that did not fit on their directory. Its shards then had no room for entries | With the reservation, a successor is a target like any other |
| The record limit left 24 KiB for the link to each predecessor. Under a cap of 2 MiB, that lowered it from 79% to 60% during the replay, below what was admitted | Predecessors' links take no further message, and no longer count |

**What failed.** Offering only declined lookups to replaying nodes changed nothing, because a replay's group is rebuilt and not created. Ranking nodes that report themselves full behind
replaying ones did not help either: the node filled before its reports arrived.

**Cost.** After a crash the record can be a sixteenth too low. Memory that is reserved for clients that have exited stays unused until the replay ends.

**Tests.** `TestFullClusterOutlastsEachFailure` applies the loss of a server, two servers, a rack and a fleet, a restart, and restarts of all to 16 full servers, beside a silent worker and clients that keep retrying.
`TestRestartOfAllLowersNoWatermark`, `TestWaiterOutlastsItsReplayOnAFullSuccessor`.
