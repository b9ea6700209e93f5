# A path lock on NFS dropped the process's `fcntl` lock

**Found by** a model-made test with two NFS clients in a guest.

**Symptom.** A process took a `FileLock` on a file on which it had an exclusive `fcntl` lock, and another client then got that `fcntl` lock.

**Cause.** Revalidating and writing the file opened and closed it, and any close ends the process's record locks on a file.

**Fix.** Go and Python look in `/proc/self/fdinfo` for a descriptor with a record lock on the file, and use that one.

**Rejected,** all by reading. A thread with its own descriptor table closes, and so flushes, a copy of every open file; with an empty table it would break Go's
poller and Python's finalizers. `F_OFD_GETLK` asks the server, and can hang where its lock service is unreachable.

**What remains.** Another thread that takes its first record lock on the file between the search and the close. A FUSE server that implements
record locks itself leaves no trace in `fdinfo`.

**Cost.** One read for each open descriptor, at each grant and release on a network file system, and once for each pass over a set.

**Tests.** `TestCoherenceKeepsRecordLock` and Python's `test_cache_coherence_keeps_record_lock`.
