# The mount's own flush hid a disk error from `fsync`

**Found by** a model-made review of [the fix for `syncfs`](bug-syncfs-flushes-nothing.md), which caused it.

**Symptom.** On a thin disk with a full pool, `cp a b && sync b` succeeded, and `b` was lost.

**Cause.** Linux reports a writeback error to a descriptor that is opened later only if none has seen it. The mount's private descriptor had.

**Fix.** The node keeps the error for the next `fsync`, also across a handover. Writes use the same flush, since `RWF_SYNC` would consume the error too.

**Cost.** One `open` for each write.

**Test.** `TestFsyncReportsFailedFlush`.
