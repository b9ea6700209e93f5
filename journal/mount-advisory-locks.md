# Advisory locks on the mount

The first mount gave wrong answers in five ways, each now a test in `internal/lockfs` that fails on the old code. `F_GETLK`
took a real lock. A failed `flock -n` queued for 25 ms. A close released its lock late. Locks ended with the mount process. A
nested `flock -s` waited behind a writer that waited for its parent.

## The late close

The kernel waits for FLUSH, which does not say whether the close is the last, and only queues RELEASE.

| Option | Result |
|---|---|
| Wait 25 ms before failing (before) | OFD locks had no such wait, and the waiter made other try-locks fail |
| Release at FLUSH | Wrong after `dup` or `fork`. Not built |
| A message from the failing node to the holder's mount | Needs a new peer message and its recovery. Not built |
| The holder takes `close/N` in PR at FLUSH; a failed try-lock takes it in EX and tries again | Chosen. It needs only locks, and costs one round trip for the close of a locked file and two for a failed try-lock |

The holder must know that every RELEASE in the kernel's queue is finished. go-fuse's server has several readers and no hook
between the read and the handler, so `sys/fusedev` has its own read loop, and go-fuse only decodes and dispatches.

## Locks that outlive the process

| Option | Why not |
|---|---|
| A second process keeps the connection | systemd kills it with the mount's control group |
| The daemon waits for the holder's PID | `exec 9> file; flock 9` exits at once, and its shell is the holder |
| The daemon searches `/proc` for the file | It cannot tell the holder from another reader. Kept for aborted connections only |

The daemon gets a clone of the FUSE device, so the connection survives and the kernel goes on reporting closes. A plain
duplicate would not do: requests that the dead process had read would never end. The mount tells the daemon each lock's
handle before it answers the grant.

If the node itself loses its locks, nothing can keep them. Recording the holders for the fence would make each daemon crash a
power-off. The next mount refuses their changes instead. The record of the locked files was at first written at the exit, and so
was missing after a kill. It is now written before each grant, with the daemon's incarnation.

## A stalled mount

A stopped process can be between its lease check and a write, so taking its locks away is unsafe, and the daemon kills it. A
timer in the mount that sends SIGKILL would need no daemon, but would also kill a mount for which nobody waits. A mount that
hangs in its source is not killed: an NFS write in transit outlives the process, and a server's restart would end every mount.

## flock on a directory

FUSE's directory operations have no `flock`, so the kernel locks locally. The mount could hold a local lock on each open
directory until the cluster grants it, but try-locks would then fail without a holder. It only warns.

## The differential test

Its first version passed on the old mount, for 5 seeds of 400 steps: one call at a time gave the late close and the probing
query no chance to show. With a process that polls `F_GETLK` beside the program, the old mount fails on the first seed.

## Which RELEASE ends a record lock

FUSE does not tell an OFD lock from a POSIX lock, so a RELEASE ended the locks of each owner whose last request had used that open
file. If a child had inherited the file, its exit ended a lock that the parent had since been granted through another. The open
file is now that of the last *grant*, and a FLUSH by the owner clears it. Treating an owner with two open files as a process was
not built: the kernel reuses the ID of a closed file, and a wrong guess would keep a lock forever.

## Calls that must not block

A try-lock waited for a suspension, for a dead master, for the close lock of a frozen mount, for the source, and for a blocking
`flock` of another thread on the same open file. The first four now share one timeout of 2 s, as in Python. The last is no fault and
needs the right answer, so the try-lock cancels the other request, which then queues again. An unlock still waits: it cannot
fail, and other nodes must see it.

## Why Linux forces a local flock on a directory

In Linux 6.1, `fuse_dir_operations` (fs/fuse/dir.c) has no `flock` member, and the system call in fs/locks.c then calls
`locks_lock_file_wait`. No request reaches the mount, which can therefore neither grant nor fail the call.
