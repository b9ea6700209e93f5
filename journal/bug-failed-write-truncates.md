# A failed asynchronous write removed another node's appends

**Found by** a model-made test of the fix for `RWF_APPEND`, which makes such failures frequent. `ENOSPC` or a quota has the same effect.

**Symptom.** Over half of the confirmed records of two nodes were missing.

**Cause.** After a failed extending write, `fuse_direct_IO` calls `fuse_do_truncate`, which sets the file's size to the kernel's. Another node can append before that request has the lock.

**Fix.** The mount fails a truncation that comes from the call of a failed write. The kernel ignores that error. It costs nothing.

**Test.** `TestWriteBesideAppend/IOUringAppendsOfTwoNodes`.
