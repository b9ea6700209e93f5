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
bytecodes, so it is not supported.

**Wrong guess: twice redis-py's rate would follow from less Python.** Both clients make two round trips, and between cores the wake-ups dominate.
Ratios to redis-py over TCP, as the range of the medians of two to four runs on a loaded machine:

| Master | Confirmed release, unpinned | One core | Unconfirmed release, unpinned | One core |
|---|---|---|---|---|
| Local | 1.3–1.5 | 1.9–2.2 | 2.5–3.4 | 2.3–2.7 |
| Remote | 0.5–0.7 | 0.9–1.2 | 0.7–1.2 | 1.3–1.4 |

Only dropping the second round trip doubles the rate reliably. It is not the default, because a program that leaves a `with` block and then tells another node
to try the lock would see spurious failures, which filelock never gives. Skipping the confirmation only for a local master is not safe either: the group may have
moved since the grant. Spinning before the wait was not tried, since these cores are for rendering.
