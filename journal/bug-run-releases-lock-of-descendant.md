# `run` releases a descendant's lock during a write

**Found by** a model-made test, after the same bug in `evict`. A job's command held a second lock, and its child was in an `fsync` that a signal could not end. The supervisor was killed, and
the second lock was granted while that child still wrote.

**Cause.** `run` sent SIGKILL to all descendants at once. The holder exited before its child.

**Fix.** `run` kills a process only once its descendants have exited. It cannot see which processes hold locks, so that applies to all. A FUSE server is killed anyway after about 0.1 s,
since its descendant may be waiting for it.

The first version failed its test in 1 of 30 runs. It took a process that had inherited `/dev/fuse` for a server, and killed it. A pass then missed the writer while that was reparented, and killed its other ancestors.
Now only a descriptor that is closed on `exec` counts, and each process keeps the parent with which it was first seen.

**Cost.** One pass over the tree for each of its levels.

**Test.** `TestKilledRunKeepsLocksUntilItsWriterHasExited`.
