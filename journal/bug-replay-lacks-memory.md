# A restart of a full node lost its locks

**Found by** an independent check, and model-made tests at the cap.

**Symptom.** The replay stopped short of its end, the clients hung for up to a minute, and the node was fenced, even in a half-full cluster.

**Cause.** There were four. The seals and new groups that a replay needs were admitted like new locks, so a cluster of one node could not replay beyond 45% of its cap. Directory entries and replays had the same limit. A successor looks empty, so the other nodes gave it groups in the memory that its replay needed.
And each group of the old daemon became a partial copy with a transition of 768 bytes, several times the size of a small group.

**Fix.** Replays are admitted up to the record limit, and their seals and groups may use the reserve. A successor accepts no migration, gets no shards if its predecessor had none, and is the last choice for new and rebuilt groups. A partial copy without waiters
gives up its transition and costs about 24 bytes (`master/compact.go`). The simulator now excuses an unfinished replay only if some node has used up its reserve.

**Tests.** `TestReplayAboveRebuildLimit`, `TestReplayGetsItsSealAboveAdmissionLimit`, `TestSuccessorAcceptsNoMigrationDuringItsReplay`, `TestSuccessorOfMemberWithoutShardsGetsNoneDuringItsReplay`, `TestReplayOfManySmallGroupsFitsUnderCap`.
