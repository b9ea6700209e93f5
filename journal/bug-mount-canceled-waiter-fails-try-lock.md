# A try-lock conflicted with a waiter that had exited during a restart

**Found by** a model-made test of the clients.

**Symptom.** A waiter was killed while its daemon restarted, and the holder unlocked. Until the end of the replay, `flock -n` on a third node failed with `EAGAIN`.

**Cause.** The cancellation could not reach the master, which granted the lock to the previous daemon.

**Fix.** A mount holds a barrier of the file while it has a waiter, and a failed try-lock passes it before its second attempt if a holder's daemon is silent. A model-made review showed that passing it always got a waiter's frozen mount killed. A query of the barrier instead of a pass ended too early in 1 of 4 runs. The barrier's release cannot reach the master either, so the try-lock waits for the restart, or fails with `ENOLCK` after 2 s. Delaying the waiter's exit instead would block a replay that waits for that process. Using the close barrier made the waiter's node its master, and a holder's `close` then waited for the restart.

**Cost.** Up to two more round trips before a request is queued, and a query for a try-lock that fails.

**Tests.** `TestWaiterKilledDuringDaemonRestartIsNoConflict` and `TestTryLockIgnoresFrozenMountOfWaiter`.
