# The C library

## Problem

Plug-ins are C++, and their hosts fork, close descriptors and own the signals. The path rules, replay and leases had about 8,300 lines in Go, and Python's package has 8,200.
A client that misses one path rule excludes nobody, so a third copy was ruled out.

## Where the logic lives

| Option | Lock and unlock of an opaque name, local master | Verdict |
|---|---|---|
| The Go client as a shared library | As Go | Its runtime installs signal handlers, and hangs after `fork` |
| A client written in C | 43 to 54 µs, measured with a bare socket | The third copy |
| The logic in the daemon | The same floor | Not built; see below |
| **A helper process that runs the Go client** | 280 to 295 µs at first, and 16 to 22 µs with spinning | 1,700 lines of C and 900 of Go, none of them a lock rule |

Behind the socket, a single call would save a round trip, and a client 3 MiB and 8 ms at its start. But the daemon would have to resolve paths with each caller's credentials, in its mount
namespace, on storage that may hang, and under the memory cap: a set of 100,000 paths takes 400 MiB in the helper. Replay cannot move there at all, since it exists for the daemon's death.
So the library would still have needed its own replay and leases.

## The host is the holder

| Risk | Rule | Alternative |
|---|---|---|
| Listings, eviction, fencing and jobs name the helper | The host connects, also to each later daemon, and passes the socket. That takes a thread in the host | A request by which the helper names its host would change the daemon's authentication |
| The helper is killed in the middle of the host's write | The host keeps the socket until it has unlocked everything | A release at the helper's death would give two writers |
| The helper is stopped | The Go client stores each lease deadline in a shared page, before it returns a grant | A query would block |
| The host is stopped, and the daemon crashes | The helper stops reading when the host's thread does not answer, so the daemon saves the locks | Otherwise the host is evicted |
| The host dies beside a stopped helper | `O_ASYNC` with `F_SETSIG` turns the end of file into SIGCONT | `PR_SET_PDEATHSIG` follows the parent thread |
| A child of a raw `clone` keeps the sockets | The helper watches a pidfd, and shuts the connection down | |
| A call times out just as the helper grants it | The host shuts the channel down for reading and reads once more. The reply has either arrived, or its write fails and the helper releases | |
| The host's `wait` or SIGCHLD handler sees the helper | An intermediate process without an exit signal starts it, and exits | `execve` resets a direct child's exit signal. A lasting intermediate process would show the host's memory twice in a scheduler's sums |

The helper is therefore no descendant of the host. A test under an enforced tree lock shows that it need not be: resolving a path makes no call that waits for one.

## Speed

These are from four cores of a shared virtual machine, on which waking an idle core took about 35 µs. A call has four wake-ups instead of Go's two.

| Median of a pair, three runs | Sleeping | Spinning on the socket while the channel is hot |
|---|---|---|
| One thread, idle cores | 277 to 295 µs | 17 to 19 µs |
| Two threads | 308 to 334 µs | 123 to 268 µs |
| 16 threads | 293 to 323 µs | 299 to 315 µs |
| One pair every millisecond | 332 to 376 µs | 256 to 395 µs |
| One thread, busy cores; the p99 | 101 to 107 µs; 3.2 to 4.0 ms | 94 to 100 µs; 1.7 to 4.1 ms |

The gain is larger than the two wake-ups, because the helper's calls then follow each other closely enough for its rings to the daemon. It needs a free core for each of the three processes: on two cores a pair
took 93 to 118 µs instead of 133 to 256, and on three 34 to 113 µs. `sched_yield` in the loops gave 86 to 89 µs on two cores, since the scheduler often ran the same thread again, and was dropped.
A mailbox in shared memory could save part of the remaining 13 µs over Go. It was not built, because the socket also decides the race between a timeout and a grant.

With a remote master, letting only the helper spin for the next request gave 393 to 412 µs against 383 to 541, and for a path 777 to 937 µs against 682 to 956. That is within the noise, and was dropped.

## Notifications across trees

A model-made test found that `LOFTLOCK_NOTIFY` missed a waiter for a tree above the path, and any below a tree lock: only the path's own names had the callback. Passing `OnBlocking` on to guards and
intentions would hand existing callbacks a lock that other path locks share, so `OnScopeBlocking` has no lock.
