# `locks` names a process that has exited

**Found by** a model-made test: a command under `run` was in uninterruptible sleep, and the operator killed the listed PID. The lock stayed, as it must, but `locks` kept showing that PID.

**Cause.** A session had the PID of the supervisor for its whole life.

**Fix.** While the daemon waits for the descendants of an exited supervisor, it lists one of them that has no child. `evict` accepts both PIDs.

**Cost.** One search of `/proc` for each listed process that exits, and none if all have exited within 0.5 s. The messages of `drain` still name the supervisor.

**Test.** `TestLockOfKilledRunIsListedWithItsRemainingProcess`.
