# A try-lock failed after the only holder's `close`

**Found by** a model-made test of the mount.

**Symptom.** The holder's readahead waited for another node's write, and `flock(LOCK_NB)` gave `EWOULDBLOCK` after its `close` had returned.

**Cause.** The kernel queues a RELEASE only after the reply to the file's last READ, and the close barrier waited only for queued RELEASEs.

**Fix.** The barrier first waits for the unanswered READs of the file. The try-lock still gives up after 2 s.

**Tests.** `TestTryLockAfterCloseDuringReadahead`.
