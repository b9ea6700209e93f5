# A try-lock failed after the only holder's `close`, beside a writeback

**Found by** a model-made test of the mount.

**Symptom.** While other processes called `msync`, one locked, mapped and closed the file. Another node's `flock(LOCK_NB)` then gave `EWOULDBLOCK` in 21 of 305 tries.

**Cause.** The kernel writes pages back through the open file that was mapped last, and queues its RELEASE only after that pass. The close barrier waited only for
[reads](bug-mount-flock-outlasts-readahead.md).

**Fix.** If a read-write handle has a lock, the barrier also waits for the file's unanswered writebacks, and for up to 250 ms for those that follow within 10 ms. The
same program then had no failure in 843 tries. The kernel does not report the end of a pass, so one that is preempted between two requests can still be missed.

**Cost.** Beside such a writeback, a try-lock that fails takes that much longer, and gives `ENOLCK` after 2 s.

**Tests.** `TestTryLockAfterCloseDuringWriteback`.
