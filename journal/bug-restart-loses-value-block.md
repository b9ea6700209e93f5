# A planned restart invalidated confirmed value blocks

**Found by** the simulator's review, and model-made tests with daemons.

**Symptom.** After a SIGTERM restart that kept all locks, a value block read as invalid if the node had mastered it, held it in PW or EX, or was granted such a mode while it had no daemon.
So did those in the children of a large directory, if the node had its first fragment and the only seal.

**Cause.** A value block has one copy, at its master. A master also invalidated the block of each writer that it adopted, since a store could have ended with the old daemon.

**Fix.** Before a planned exit, the daemon migrates the groups that have value blocks or a seal (`rebalance/handover.go`). It keeps trying while a member is silent; the first version gave up
then, which a model-made review found (`TestHandoverOutlastsSilentDirectory`). The Go and Python clients flag a replay whose stores were all
confirmed, and the master keeps that block, as it does for a waiter. With `demotion = false` a group with a value block is now marked too, which also keeps it when a shard moves during its migration.
The simulator's model used to excuse every value block at any exit; it now excuses only the cases below.

**Open.** The block still reads as invalid, never as outdated, in these cases:

- Its master, or that of its directory's first fragment, crashes or finds no node to take the group, and the block has no [backup](bug-crash-of-master-loses-value-block.md).
  That includes an unlock that the crashed master [may have received](bug-unsent-store-is-dropped.md), since it may have applied that and a later store.
- An unlock or down-conversion from PW or EX was unanswered. The client cannot repeat the store, since the first may have been applied and overwritten.
- A request for PW or EX was unanswered and had no ticket, an owner or several kinds. Its record cannot be told from that of a lost unlock.
- The client is of an earlier release, or is a mount that has inherited its session.

**Attempt.** A prototype in the simulator's client replayed the lock of an unanswered unlock, and then repeated the unlock with its value. That kept the block if its master survived.
If the restarted node was the master, the partial copy accepted the replay of an unlock that had been applied, and the old value overwrote a later one as valid. It was dropped.
A safe version needs a replay that only a master with the predecessor's record adopts, which is a change of both protocols.

**Cost.** SIGTERM waits for those migrations, at most `drain_timeout`.

**Tests.** `TestPlannedRestartKeepsValueBlocks`, `TestLostDownConversionInvalidatesTheValueBlock`, `test_value_block_outlasts_restart_of_its_writer`, the script `restart_keeps_value_of_writer`
and `TestSeedsWithValuesAndRestarts`. `TestRestartKeepsValueOfUnansweredUnlock` is expected to fail.
