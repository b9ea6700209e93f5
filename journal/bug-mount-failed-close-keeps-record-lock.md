# A `close` with a writeback error keeps the process's `fcntl` locks (open)

**Found by** a model-made reading of the mount.

**Symptom.** A program stores to a mapping, the source fills up, and `close` fails with `ENOSPC`. Its POSIX lock then stays until the file is unmapped or the program exits.

**Cause.** The kernel returns the error without a FLUSH, which is the only request that names the closing process.

**Attempt.** A prototype told the kernel that the writeback had succeeded, and returned the error from FLUSH and FSYNC. `close` then failed and released the lock. But `syncfs`
succeeded although the stores were lost, which is worse than a lock that lasts too long. It was not kept.

**Tests.** `TestCloseWithWritebackErrorEndsRecordLock` is expected to fail.
