# Who reads the Python client's socket

**Problem.** Lease events and notifications arrive unasked, so something must always read. But a process or thread wake-up costs more than
the rest of a request, and `KeyboardInterrupt` can stop the main thread between a `recv` and the use of its result.

**Options.** Only the last was built.

| Option | Objection |
|---|---|
| A thread reads everything | Safe from interrupts, but one more wake-up and GIL transfer per round trip |
| Only callers read | No notification or loss report while the program computes |
| Both wait, with `EPOLLEXCLUSIVE` | The thread is woken whenever the answer arrives before the caller waits, which is usual on one core |
| The caller takes the socket out of the thread's epoll set and reads | Two more `epoll_ctl` calls per round trip, and the code that applies events must survive interrupts |

The reader thread's count of context switches did not change during 5,000 acquire and release pairs. `epoll_ctl` is 5 µs of a pair's 56 µs of CPU time.

Blocking signals does not prevent interrupts, because CPython runs the handler in the main thread whichever thread received the signal. Instead,
each state change ends in the one C call that publishes it, `recv` stores its result through `list.extend(map(...))`, and events are idempotent. A
test interrupts 3,000 times at random microseconds; it passes on CPython 3.10, 3.11 and 3.15. Version 3.9 runs handlers between more
bytecodes, so it needed the second design below.

**Wrong guess: twice redis-py's rate would follow from less Python.** Both clients make two round trips, and between cores the wake-ups dominate.
Ratios to redis-py over TCP, as the range of the medians of two to four runs on a loaded machine:

| Master | Confirmed release, unpinned | One core | Unconfirmed release, unpinned | One core |
|---|---|---|---|---|
| Local | 1.3–1.5 | 1.9–2.2 | 2.5–3.4 | 2.3–2.7 |
| Remote | 0.5–0.7 | 0.9–1.2 | 0.7–1.2 | 1.3–1.4 |

Only dropping the second round trip doubles the rate reliably. It is not the default, because a program that leaves a `with` block and then tells another node
to try the lock would see spurious failures, which filelock never gives. Skipping the confirmation only for a local master is not safe either: the group may have
moved since the grant. Spinning before the wait was not tried, since these cores are for rendering.

## The second design: asyncio, Python 3.9 and several names

**Problem.** Eight tasks all entered one lock, a decorated coroutine ran after the release, and `is_valid` stayed true after
`os.closerange`, since closing a descriptor wakes no thread.

| Option for asyncio | Objection |
|---|---|
| Run the blocking client in an executor | One thread for each waiter, so a full pool starves the holder's release; cancellation cannot stop a thread |
| A second client on asyncio streams | Every rule about late grants and conversions twice, and a `Client` for each loop |
| Operations as generators that yield their waits, with a driver for threads and one for tasks | Chosen. Cancellation and `KeyboardInterrupt` both close the generator |

For 3.9, a change of several fields is one C-level `map` over built-in functions, and the driver releases the mutex after an
interrupt, because 3.9 can skip the exit of a `with` block. That needed one mutex for the process: with one for each connection,
the driver could not tell a leaked mutex from one that the interrupted code still held.

Each use of the socket now first compares its `fstat` identity. A duplicate descriptor would not help, since `closerange` takes it too.

`allow_delegation` is off by default because delegated grants share sequence numbers. It only sets a protocol flag.

## Cost of the second design

The client's CPU microseconds for one acquisition and release, from `taskset -c 27 python benchmark.py` on Python 3.13. The
machine's load average was 75 to 140, and the columns are from different runs, in which the bare socket took 22 to 25.

| Case | First design | The reader thread wakes the task | The event loop reads | Local paths resolved in the loop |
|---|---|---|---|---|
| `Lock` | 54 | 93 | 84 | 82 |
| `FileLock`, existing file | 48 | 225 | 209 | 271 |
| `AsyncLock` | | 198 | 128 | 148 |
| `AsyncFileLock`, existing file | | 531 | 418 | 343 |

The last two changes do not affect the first two rows, which show the noise. Deciding whether a path is local by reading
`/proc/self/mountinfo` each time gained nothing, since the read cost as much as the executor; it is now cached for a second.
`Lock` is half again as costly as before, and a profile of `FileLock` is flat. An existing file takes four round trips instead of
two. Sending its later names together as try-locks would save one, and was not tried.

## A path without steps

An uncontended `Lock` and its release took 141 to 151 µs with a new object and 129 to 140 µs with a reused one. A bare socket took 46 µs, and the connection alone, with its
lease, interrupt and descriptor checks, 81 to 89 µs. The rest was spread over some 280 calls, none above 3 µs.

`_shortpath.py` skips the generators and builds the `Hold` and the `Grant` while the daemon works on the request. After 2 ms without a grant the general path takes over
that request. The medians of three runs fell to 114–141 µs and 98–126 µs, on a busy machine. The target of 61 µs is below what the connection alone takes, so it needs a C extension
or another transport. Building the `Grant` only on its first use would save perhaps 10 µs more, and would need a second kind of entry in the check for self-deadlocks.

python-short-path.md continues from here, and reaches the target in pure Python.
