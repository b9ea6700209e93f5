# A FileLock's timeout did not apply to its file system calls

**Found by** a model-made test of the clients in this round.

**Symptom.** `FileLock(path, timeout=1)` on a mount or a file server that did not answer blocked for as long as that lasted.

**Cause.** The resolution, the revalidation and the search for links ran without a deadline.

**Fix.** With a timeout, each such call runs on another thread, and the caller raises `Timeout` at the deadline. Paths on local disks are still resolved by the caller.

**Cost.** A thread's start for each call on other storage, if the lock has a timeout.

**Tests.** `test_timeout_applies_to_storage_that_does_not_answer`.
