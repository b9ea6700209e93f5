# One lock for each file

**Problem.** `run` and `FileLock` locked the lexically cleaned path. A relative path, a symbolic link or flock(2) on the mount
gave a second EX holder, and on NFS `run NAME -c 'test -e out || render'` rendered twice. Callers that excluded each other
before, including Go programs that lock the plain path, had to continue to.

| Option | Why not |
|---|---|
| The real path | Misses hard links and other mount points, and no longer conflicts with a Go client that spells a symbolic link |
| Create the file and lock its inode, as flock(1) does | `run out -c 'test -e out \|\| render'` would never render, and saving by rename would drop the lock |
| The inode only if the file has several links | A link or rename during the lock escapes it |
| Refuse a relative name that is no file | Breaks every `run job`. Keeping it cluster-wide costs only waiting |
| Several names in one order | Chosen |

Two existing files with the same relative name must not conflict, yet either must conflict with an opaque name of that
spelling. The intention modes CR and CW do that.

**Identifying NFS.** The mount's source has many spellings for one server. The file handle differs between overlapping exports,
and reading it is a system call that containers may filter. The file system ID remained. Linux reports it differently in NFS 3
and 4, so it is folded; `test/guest/nfs-paths.sh` mixes the versions; 8 of its 14 checks failed before. One name for each ancestor's inode would also cover a
missing directory under different export roots, but takes ten round trips for a studio path instead of four.

**Sequence numbers.** Each name has its own, and the path's alone would not rise across hard links. The maximum does, because
all come from Lamport clocks that releases carry. Locking the path last would give the same with no rule, but waiters would
then queue on a name that clients of the plain path never see, and lose their order against those.

**Inode reuse.** ext4 gives a new file the number that was freed last, so a holder that replaces its file and locks a new one
would wait for itself. An `O_PATH` descriptor keeps the number in use.

**Coherence.** Taking a kernel lock as well would revalidate exactly as the kernel does, but it needs lockd, blocks in the server's
grace period and makes other programs' try-locks fail. `statx` with `AT_STATX_FORCE_SYNC`, `POSIX_FADV_DONTNEED` and `fsync` do not.

The cost is in [python-client.md](python-client.md#cost-of-the-second-design) and [run.md](run.md#removing-the-launcher).

## A hard link to a new file

A holder that creates or replaces its file does not hold the new inode's name, so a lock on a hard link to it was granted too.

| Option | Result |
|---|---|
| The holder watches its path and locks each new inode | Too late for a link that is locked at once, or if the holder is paused |
| The mount refuses the link | Breaks `ln`, and does nothing on NFS or a local disk |
| One lock for each volume, which a file with several links takes in EX | Conflicts with every unrelated holder, the caller included |
| A lock on a file with several links lists the volume's path locks, and also takes those that lead to its inode | Chosen |

Holders pay nothing, and those of a0055ae are covered. The price is a listing, which scans every node's locks, for each lock on a
file with several links. On a loaded local cluster, the median of 1,000 acquisitions and releases in Python rose from 0.3 to 5.3 ms.
Waiting for the other name and releasing it again would have been simpler, but a later conversion of either
lock would escape. The names are therefore kept, in the common order. Only a lock that is older than the file's change time can lack
the inode, which saves the `lstat` calls for old files.

A file that is created under a lock and then *renamed* leaves no trace of its first path, so that lock stays with the path.

## Directories on NFS 3

The next holder missed a new file. `nfs_check_verifier` (fs/nfs/dir.c) keeps a negative entry while the directory's change attribute
is the same, and NFS 3 derives that from the change time. No call that an unprivileged waiter can make without side effects was
found to drop the entry. So the writer touches the directory until its change time has advanced. It skips that only if the time is
unchanged and was over 2 s old at the grant, since a change within the same tick is invisible to the writer as well.
