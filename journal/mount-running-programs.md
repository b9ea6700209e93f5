# A running program on a mount

`cp` on one node overwrote a program that ran on another. The revocation dropped the program's pages, and the job died when it loaded
the new bytes. Linux prevents that on one machine with the inode's write count, and tells FUSE only that an open is for an execution.

An execution now pins the file's `open` lock in PR, which conflicts with the CW of a writer and not with the CR of a reader. That
alone makes the second call wait, perhaps for hours, where programs expect `ETXTBSY`. The question was how the waiter learns that
the lock is in use, and not only cached.

| Option | Result | Chosen |
|---|---|---|
| Fail after a timeout | A stalled daemon or a recovery gives `ETXTBSY` for an unused file | No |
| A try-lock, without caching either lock | One more round trip for each open for writing. The kernel also queues `RELEASE` after `close` has returned, so `cc -o a && ssh node ./a` could fail | No |
| Repeat the open on the holder's node | Each open for writing waits for every node that has the file open | No |
| A holder whose lock blocks a request while it has pins takes a marker lock | No message without a conflict. A waiter that gets the lock within 10 ms sends none either | Yes |

The marker can outlast a `close` for the same reason as a `flock`. So a waiter that finds it passes a barrier, at which each holder
handles its queued `RELEASE` requests and releases the marker, and then tries the marker again.

Executions and writers have separate markers, which holders take in CW and waiters try in PR. With one marker in the modes of the
`open` lock, the try-locks of two waiters would fail each other.

The lock lasts until the kernel releases the file. For an ELF interpreter that is longer than Linux denies writes, which ends with the load.
Overwriting a mapped interpreter would end its programs too, so the difference stays.
