# A replay can invent a lock (open)

**Found by** a model-made review, and shown by a model-made test.

**Symptom.** A client that lies in its replay gets a lock that it never had, ahead of the waiters, if no holder conflicts and its node mastered the group.

**Cause.** The records of such a group end with the daemon, so the partial copy has nothing to compare the replay with.

**Fix.** After a planned exit, the successor refuses a held lock on a resource that the session's saved locks lack, as a surviving master would.

**Cost.** Eight bytes for each saved lock during the replay, and one decoding of the saved locks.

**Open.** Modes, ranges and waiters are not compared. Nothing is checked after a crash, for a mount, or for a session that the file lacks.
A keyed hash with each grant would refuse an invented lock but not a released one, and clients of earlier releases, which must keep their locks, have none: a liar would
claim to be one. The same client can already pass the waiters with `IgnoreWaiters`, so it gains no right.

**Tests.** `TestPlannedRestartRefusesInventedLock`. `TestReplayOfInventedLockFails`, which has no saved locks, is expected to fail.
