# The mount's own flush hid a disk error from `fsync`

**Found by** a model-made review of [the fix for `syncfs`](bug-syncfs-flushes-nothing.md), which caused it.

**Symptom.** On a thin disk with a full pool, `cp a b && sync b` succeeded, and `b` was lost.

**Cause.** Linux reports a writeback error to a descriptor that is opened later only if none has seen it. The mount's private descriptor had.

**First attempt.** The node kept the error for the next `fsync`. The review showed that an `fsync` on another node, after the kernel had forgotten the file, or after a new start of the mount still missed it.

**Fix.** The flush was removed. Failing the flushing call was not built: it has taken effect by then, and could still consume the error of another program's stores through a mapping.

**Cost.** `syncfs` flushes nothing again.

**Test.** `TestFsyncReportsDiskError`.
