# Open bugs of the mount's locks and restarts

**Found by** model-made reviews of the journal, and a model-made test of restarts. Each named test is marked as expected to fail. Each paragraph says
why the bug is open. A fix was built only for the order of waiters.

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

**A single hung call blocks other nodes without a bound.** Its lock cannot be released while the call may take effect. Fencing by the call's age was
[rejected](mount-hung-source.md), since a server's grace period would power off each holder in turn. `TestSingleHungCallBlocksNoOtherNode`. For the same
reason, a mount of a network source that exits without a daemon needs the node's fence, and a failing fence device delays the release.

**An NFS server can run a killed mount's request late.** The client cannot withdraw a request that the server has queued, and a fence of the client cannot
either. It was never observed, and has no test, which would need the kernel's NFS client and a server that delays one request. A FUSE source
is no substitute: the daemon does not run `nfsclient.WaitForRequests` for it.

**A replacement sends its waiters to the end of the queue.** A session can be passed on only without an unanswered request, and only a daemon's replay
accepts an old ticket. A prototype left the queued requests in the frozen session, and attached each to the successor's equal request. It passed the test.
But a lock was then granted to the frozen mount, even for a call whose timeout had passed, and another node's try-lock got `EAGAIN` while no program held it.
That wrong answer is worse than the order, which Linux does not promise. A complete fix must also keep a close announcement for each waiter across the
handover, and withhold the requests from an older successor, which would end the session at their answers. `TestHandoverKeepsOrderOfWaiters`.

**A try-lock fails with `ENOLCK` after 2 s without an answer.** A grant could give two holders, `EAGAIN` could name a holder that does not exist, and a longer
wait would block a call that must not block. `TestTryLockOfFreeFileOutlastsStalledDaemon`.

**`EDEADLK` comes only after `deadlock_timeout`.** A cycle can span masters, so an immediate answer needs a search of the cluster for each request that waits.
`TestDeadlockIsReportedBeforeDeadlockTimeout`.

**`F_GETLK` gives PID 0 for a holder on another node.** A PID of another machine would name an unrelated local process, which the caller may then
signal. `TestGetLkReportsPIDOfRemoteHolder`.

**A file handle fails with `ESTALE` after a remount.** It has only a node ID and a generation, which cannot hold the source's handle, and the table of IDs ends with the
mount. `TestFileHandleSurvivesRemount`.

**A lookup of a moved directory below another mount can fail with `ESTALE`.** The mount cannot reach the covered path, so a program's lookup must move the kernel's
entry. The kernel refuses that during a rename between two directories, and the mount does not see the failure. `TestLookupOfMovedDirectoryBelowOtherMount`.
