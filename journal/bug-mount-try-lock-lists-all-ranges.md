# Each failed try-lock listed all locks of its file

**Found by** a model-made review of [an earlier fix](bug-mount-canceled-waiter-fails-try-lock.md).

**Symptom.** Beside 3,000 record locks, a failed `F_SETLK` took 26 ms instead of 1, and half of 200 simultaneous ones gave `ENOLCK`. So did most try-locks against a holder whose daemon stalled, although nobody waited.

**Cause.** To find a grant to a silent daemon, the mount queried all locks of the file, and each lock's node had to describe it.

**Fix.** It first queries the wait barrier, which has one holder for each mount with a waiter. Only if a complete answer does not come within 100 ms does it query the locks, and then only the conflicting ranges.

**Cost.** A try-lock against a holder whose daemon is silent still waits, and gives `ENOLCK` after 2 s, if a silent node also holds or masters the barrier or is its directory node.

**Tests.** `TestFailedTryLockIgnoresOtherRanges` and `TestTryLockDoesNotWaitForSilentHolder`. If the query for waiters is slow too, as with a silent directory node, most
of 48 simultaneous try-locks still give `ENOLCK`.
