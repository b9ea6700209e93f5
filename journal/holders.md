# Who holds, who blocks, and evicting a holder

## Problem

A listing had a PID and a command, but no user, job or blocker, and an inode number for a `flock`. A past wait left no trace. The only way to
end a hung job's lock from another node was to fence its machine.

## Labels

| Option | Verdict |
|---|---|
| Labels for each connection | Free, but Python's locks share one connection. A connection for each set of labels costs two threads and a registry record |
| An index in the lock record | Bytes for every lock, labeled or not |
| A request that defines labels, and an ID in each lock request | Small frames, but a replay and the saved locks of a stopped client must repeat the definitions |
| **The text in each lock request** | Chosen. Both clients replay their original frames, so restarts needed no code |

The daemon keeps the labels of a connection's first request once. Only a lock with other labels gets a map entry, which is charged to the cap. So `run --label`
takes no memory for each lock, and an unlabeled request costs one comparison of lengths. The engine asks the daemon for them when it lists a lock.

## Paths

A client could send the path with each lock on an inode, but the mount does not know one for an open file, and every lock would pay. A listing reads
`/proc/PID/fdinfo` instead, which calls no file system and so works while the mount hangs. A path lock that waits has no descriptor yet, and gets its blocker's path.

## Conflict errors

A query after each failed try-lock would double the cost of polling and recall delegations. `run` asks only with `--verbose`, since flock(1) prints nothing.
Python asks when the `Timeout` is first printed or its `blockers` are read.

## Long waits

Each lease renewal already visits every client, which keeps a count of its requests for each second of arrival. Only a count that has just passed the threshold makes
the daemon look at that client's requests. No timer and no state for each request were added.

## Eviction

Releasing the locks and telling the client would let a hung process write afterwards. So `evict` releases nothing: it kills, and the connection's end releases the locks.

A process closes its descriptors only after its last thread has left the kernel, which covers a holder in an uninterruptible write. It does not cover a descendant that
has closed the connection. The daemon could keep the session until those have exited, but the next daemon would not know that. Instead one stopped process keeps the
connection and is killed last. That needs no state, and holds across a restart.

After `exec 9<FILE; flock 9` the listed process has exited. The kernel does not show which descriptors share a FUSE lock, and killing everyone with the file open would
hit the waiters. So the error lists those processes, and `evict` accepts one of them.

The first attempt spares the holder's ancestors, so that `run` reports the loss with its own status. A killed process does not wait for its NFS writes, so the daemon
calls `fsync` on its open files first. That step has not run against an NFS server.
