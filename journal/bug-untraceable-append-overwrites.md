# A stalled `RWF_APPEND` of an untraceable caller overwrote data

**Found by** the test of what remained after [an earlier fix](bug-flagged-append-overwrites.md).

**Symptom.** An append took the kernel's size, and waited for its buffer while another node wrote. It then replaced that data.

**Cause.** The mount refused a write at an outdated size only if its request had been queued when the size changed. A later request equals that of an intended overwrite.

**Fix.** A write holds the inode's lock from before it reads the size. `FUSE_NOTIFY_INVAL_ENTRY` waits for that lock even if its parent is a file, as an experiment on Linux 7.3 showed. So a user's mount sends one
when the size of a writable file changes. While it is blocked, a write at the old size gets `EAGAIN`.

**Cost.** One notification for each such change on a user's mount.

**What remains.** An append over zeros, as in `TestKernelLimit/IOUringAppendWithoutEntry`.

**Test.** `TestUntraceableCaller/StalledAppend`.
