# Open bugs of the mount's locks and restarts

**Found by** model-made reviews of the journal, and a model-made test of restarts. Each named test is marked as expected to fail. Each paragraph says
why the bug is open. Prototypes were built where a paragraph says so.

**A client that waits for the mount cannot replay.** A page fault in Python keeps the interpreter's lock. If the page needs a new I/O lock, it waits for
the end of the replay, which waits for that client. The client is evicted after `failure_timeout`, and the others keep their locks. The lock
cannot be granted earlier in general: if the old daemon mastered it, only the replays show that it is free. Failing the read would raise
`SIGBUS`. Pages under a cached lock are served. `TestClientThatWaitsForTheMountKeepsItsLocks`.

**`flock` on a directory is local.** `fuse_dir_operations` (fs/fuse/dir.c) has no `flock`. The system call (fs/locks.c) checks the descriptor's mode, calls `security_file_lock`, and
then `locks_lock_file_wait`. None sends a request, so only a security module or a conflicting local lock can stop the grant.

| Option | Why not |
|---|---|
| A BPF program on `security_file_lock` that returns `ENOLCK` | It is the only exact refusal. But it runs in every `flock` of the machine, needs root and `lsm=bpf`, and must declare a GPL-compatible license |
| The mount holds a local lock on each open directory, except on one node | **A prototype** passed an exclusive lock to the node of each `opendir`, once the previous node had taken its local lock. That excluded the second holder. But a try-lock leaves no trace, so it failed without a holder whenever another node had opened the directory later: 19 of 300 runs of `flock -n` beside a loop of `ls`, against none before. Two shared locks also excluded each other |

`TestFlockOnDirectoryExcludesOtherNodes`.

**A user's remount uncovers the mountpoint for a moment.** Only `fusermount3` can mount for that user, and it fails if `lstat` of the mountpoint does. It drops only its file system IDs, while
`fuse_permissible_uidgid` requires the user's effective ID. So neither a second FUSE mount below nor a process that answers for the stale one can help: with `fusermount3`'s IDs, `lstat` gave `EACCES` even on
a running mount. Refusing the remount would only move the unmount to the user, with a longer gap, and would fail test/guest/nfs-faults.sh, which requires it.
`TestUnprivilegedRemountBesideWriter`, which runs only without root.

**A prototype** mounted on a sibling directory and swapped the two with `RENAME_EXCHANGE`. The kernel refuses that for mountpoints with `EBUSY`. It **worked** without privileges from a
user namespace that had dropped all mounts with `pivot_root`. It was not kept: it needs user namespaces and a writable parent, it replaces the directory below the mount, which may be the source,
and it could not be run with `fusermount3`, since only root may open the test machine's `/dev/fuse`.

**Open files do not survive a crash of the mount.** They fail with `ENOTCONN`. The tables that lead from the kernel's nodes to the source, and the descriptors of
removed files, end with the process. Unsynced stores to a mapping are lost, and `msync` reports that. `TestOpenFileSurvivesCrashOfMount`.

**A prototype** sent the FUSE device and each open file's descriptor to a further process, the keeper. After a crash the keeper wrote the dirty pages, then let the daemon see the
exit, and passed everything to the next mount, which continued the connection without a remount.

| Trial | Result |
|---|---|
| The mount is killed | The store was saved. After the next start, `fsync`, `pread` and the mapping worked |
| The mount and the daemon are killed | The store was saved |
| The same while the keeper is stopped, until another node has written the file | The keeper's page **replaced the confirmed write** |
| The mount is killed while a program holds an `flock` | 156 of 200 reads on the new mount failed, and the lock stayed. The daemon reads the same connection to follow the holder |

It was not kept, since it turns a reported loss of unsynced data into a silent loss of confirmed data. A lease check would narrow that, but the keeper would also have to be known to each fence,
eviction and proof that a mount has stopped. The daemon would have to return the advisory locks to the new mount, and directories and lookup counts would need a log as well.

**A single hung call blocks other nodes without a bound.** Its lock cannot be released while the call may take effect. Fencing by the call's age was
[rejected](mount-hung-source.md), since a server's grace period would power off each holder in turn. `TestSingleHungCallBlocksNoOtherNode`. For the same
reason, a mount of a network source that is killed during a change while no daemon runs needs the node's fence, and a failing fence device delays the release.

**An NFS server can run a killed mount's request late.** The client cannot withdraw a request that the server has queued, and a fence of the client cannot
either. It was never observed. `TestLateRequestOfKilledMountReplacesNothing` shows it with a FUSE source that answers a killed caller and runs the rename later. That test
does not run `nfsclient.WaitForRequests`, whose probes such a server would answer.

**A replacement sends its waiters to the end of the queue.** A session can be passed on only without an unanswered request, and only a daemon's replay
accepts an old ticket. A prototype left the queued requests in the frozen session, and attached each to the successor's equal request. It passed the test.
But a lock was then granted to the frozen mount, even for a call whose timeout had passed, and another node's try-lock got `EAGAIN` while no program held it.
That wrong answer is worse than the order, which Linux does not promise. A complete fix must also keep a close announcement for each waiter across the
handover, and withhold the requests from an older successor, which would end the session at their answers. `TestHandoverKeepsOrderOfWaiters`.

**A try-lock fails with `ENOLCK` after 2 s without an answer.** A grant could give two holders, `EAGAIN` could name a holder that does not exist, and a longer
wait would block a call that must not block. Another node's restart is such a stall if it takes that long and the node has locked the file, or one with a nearby inode number.
`TestTryLockOfFreeFileOutlastsStalledDaemon`.

**`EDEADLK` comes only after `deadlock_timeout`.** A cycle can span masters, so an immediate answer needs a search of the cluster for each request that waits.
A prototype listed the file's ranges before a holder waited, and searched them for a cycle. It passed the marked test, but gave a false `EDEADLK` in both POSIX cases of
`TestCycleOfOFDLocksIsNoDeadlock`, since a listing does not tell an OFD waiter from a POSIX one. It cannot see a cycle through two files, and such a listing
[is slow](bug-mount-try-lock-lists-all-ranges.md).
`TestDeadlockIsReportedBeforeDeadlockTimeout`.

**`F_GETLK` gives PID 0 for a holder on another node.** `convert_fuse_file_lock` (fs/fuse/file.c) looks the number up with `find_pid_ns`, so a PID of another machine becomes 0 or names an
unrelated local process, which the caller may then signal. `TestGetLkReportsPIDOfRemoteHolder`.

**A file handle fails with `ESTALE` after a remount.** It has only a node ID and a generation, which cannot hold the source's handle, and the table of IDs ends with the
mount. A prototype with the inode number as the node ID still gave `ESTALE`: the new mount would have to open a file by that number, for which Linux has no general call.
`TestFileHandleSurvivesRemount`.
