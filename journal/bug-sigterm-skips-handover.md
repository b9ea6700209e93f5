# SIGTERM beside a busy client could skip the handover

**Found by** a model-made test of restarts.

**Symptom.** A node's only client locked and unlocked in a loop. In about 2% of the planned restarts the daemon exited after 9 ms, and every value block that it mastered became invalid.

**Cause.** `runTermination` found no lock, skipped the handover and posted `terminate`, which was to drain the node. A request arrived in between, so `terminate` exited for a successor instead.

**Fix.** Both run in one iteration of the loop.

**Cost.** None.

**Test.** `TestTerminationWithoutLocksDrainsInTheSameIteration`.
