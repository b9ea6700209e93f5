# Open bugs of the mount's locks and restarts

**Found by** model-made reviews of the journal, and a model-made test of restarts. Each named test is marked as expected to fail. No fix was built for these;
each paragraph gives the reason.

**A client that waits for the mount cannot replay.** A page fault in Python keeps the interpreter's lock. If the page needs a new I/O lock, it waits for
the end of the replay, which waits for that client. The client is evicted after `failure_timeout`, and the others keep their locks. The lock
cannot be granted earlier in general: if the old daemon mastered it, only the replays show that it is free. Failing the read would raise
`SIGBUS`. Pages under a cached lock are served. `TestClientThatWaitsForTheMountKeepsItsLocks`.

**`flock` on a directory is local.** `fuse_dir_operations` (fs/fuse/dir.c) has no `flock`, so the kernel grants the lock without a request, and the
mount can neither take a cluster lock nor fail the call. Its only means would be to hold a local lock on each open directory itself. A try-lock would
then always fail, and the mount would not learn of it. `TestFlockOnDirectoryExcludesOtherNodes`.

**A user's remount uncovers the mountpoint for a moment.** Only `fusermount3` can mount for that user. Its `check_perm` (util/fusermount.c) fails
if `lstat` of the mountpoint does, and after a crash no process can answer that call. The stale mount must therefore go first.
`TestUnprivilegedRemountBesideWriter`, which runs only without root.

**Open files do not survive a crash of the mount.** They fail with `ENOTCONN`. The tables that lead from the kernel's nodes to the source, and the descriptors of
removed files, end with the process. `TestOpenFileSurvivesCrashOfMount`.

**Two lockspaces on one file system are not always refused.** A server's own disk and its NFS clients have no common identity. Inode numbers and
times are also equal in a snapshot, which needs its own lockspace, so only a write to the source could tell the two apart. `TestServerAndClientNeedOneLockspace`.

**A single hung call blocks other nodes without a bound.** Its lock cannot be released while the call may take effect. Fencing by the call's age was
[rejected](mount-hung-source.md), since a server's grace period would power off each holder in turn. `TestSingleHungCallBlocksNoOtherNode`. For the same
reason, a mount of a network source that exits without a daemon needs the node's fence, and a failing fence device delays the release.

**An NFS server can run a killed mount's request late.** The client cannot withdraw a request that the server has queued, and a fence of the client cannot
either. It was never observed, and has no test, which would need a server that delays one request.

**A replacement sends its waiters to the end of the queue.** A session can be passed on only without an unanswered request, and only a daemon's replay
accepts an old ticket. Linux promises no order among these waiters. `TestHandoverKeepsOrderOfWaiters`.

**A cycle of OFD locks gives `EDEADLK`.** `struct fuse_lk_in` does not tell them from POSIX locks, whose deadlocks must be found. `TestCycleOfOFDLocksIsNoDeadlock`.

**`locks --directory` misses a mount's locks,** and says so. They are named by inode, so the command would have to read the whole tree, and would wait
for the locks that it is to explain. `TestListingOfDirectoryHasFlocks`.
