# The Go client's request path

**Problem.** A load generator drives millions of operations a second and holds 1.25 million locks through one client,
while an ordinary caller waits for one answer at a time, on a machine where a wake-up costs tens of microseconds.

All figures are for one lock and its release against a process that grants everything (`benchmark_test.go`), on a
32-vCPU AMD EPYC KVM guest with other load. Repeats differed by up to 2×.

## Who reads

| Option | Outcome |
|---|---|
| One reading goroutine that wakes callers through a channel | Chosen |
| The waiting caller reads the socket itself | Not built |

The guess was that the hand-off would cost one more thread wake-up. It does not: the woken goroutine runs on the reader's
thread once the reader parks. The client took 176 to 179 µs, and one goroutine on a bare `net.Conn` 213 to 218 µs. So the
second option has nothing to gain, and it would delay blocking notifications whenever no caller is reading.

Skipping the final `read` that returns `EAGAIN` was rejected without a measurement: with edge-triggered polling it can
miss an end of file that arrives together with data, which is how a client learns that its locks are lost.

## Who writes

The caller writes, without blocking; what does not fit goes to a temporary goroutine. So a frozen daemon hangs no caller,
and a callback cannot deadlock with a daemon that has stopped reading.

| Change, by itself | Without | With |
|---|---|---|
| `RawSyscall` on the non-blocking socket, one goroutine | 179, 205, 297 µs | 177, 217, 170 µs |
| Delay the write by one `Gosched` when the last read woke four or more callers; 256 goroutines, 1 CPU | 7.3, 6.2, 7.0 µs | 2.0, 2.4, 2.3 µs |
| The same, 4 CPUs | 4.0, 4.1, 4.4 µs | 3.5, 4.2, 3.7 µs |

`RawSyscall` avoids waking the runtime's monitor thread. Its gain in latency is within this machine's noise; it is kept
because the non-blocking write needs the raw descriptor anyway. The delay matters most on one CPU, where no write ever
overlaps another, so that nothing is combined otherwise.

The asynchronous form takes 0.56 to 0.58 µs with one allocation. Its profile is flat, with 18% in system calls.

## Memory

1.25 million held locks took 48.3 bytes each, and 78.6 with a blocking callback, which needs a map from handle to lock.
A lock stores no name, and `Lost` returns the connection's channel, since locks are only ever lost together.

## Cancellation

Returning at once would break "an error and no queue entry" in the common case, and waiting without limit would hang on
a dead master. The call waits 250 ms and then undoes a late grant. The case that the first design overlooked is PR to CW:
neither covers the other, so no down-conversion restores the old mode. That lock is released and reported lost.

## Grants during a suspension

The reader keeps their frames, and the notifications behind them, and replays them on the next lease. The first version
read the clock once per `read`, so a slow callback could let later grants pass after the deadline. It now reads it once
per 64 events.

## Notifications

The natural blocking callback calls `Unlock`, which would deadlock on the reading goroutine. So notifications get their
own goroutine by default, and running them inline is an option.

## The clock

`clock_gettime(CLOCK_BOOTTIME)` is a system call in Go without cgo: 420 ns here. `time.Now` reads the monotonic and the
wall clock from the vDSO, and only a suspend or a step of the wall clock moves those apart, so a cached offset that is
measured again on such a change gives the same clock in 88 ns. Calling the vDSO from assembly was not tried: it depends
on runtime internals.

## An omitted kind took an NL lock

`FileModes{Write: EX}` also locked `Meta` and `Open` in NL, because NL was the zero `Mode`. `Result.Lock` was then the NL lock
on `Meta`, so unlocking it left EX held, and `FileModes{}` succeeded and excluded nothing.

| Option | Outcome |
|---|---|
| Read NL as "omitted" | An explicit `Meta: NL`, which keeps a value block alive, would silently take no lock |
| A map from kind to mode | `var modes FileModes` followed by an assignment would panic |
| An array of an interface type | Reading an element as a `Mode` would no longer compile |
| `NoMode` is 0 and the modes are 1 to 6 | `Mode(5)`, the protocol's EX, would silently become PW. Two of this project's tests converted numbers so |
| `NoMode` is 0 and the modes are 8 to 13 | Chosen. Order and loops from NL to EX hold, and every old number is `ErrInvalid` |

That alone still leaked for `FileModes{Meta: PR, Write: EX}`. A nil `Result.Lock` would crash programs that read its `Path` or
`Sequence`. It is now a separate `Lock` that reads as the first member and unlocks all, for one more allocation per request.

## The caller reads its own answer

"Who reads" above was wrong. On an idle machine a synchronous lock and release took 1.6 times the bare round trips. The woken
caller does run on the reader's thread, but making it runnable also wakes an idle thread to look for work.

| Option | Outcome |
|---|---|
| The reader pauses for a millisecond after an answer, and the next caller reads | Not built. It helps only calls in a tight loop, and delays notifications and the end of the connection |
| The caller disables the socket in the reader's epoll set, waits in `ppoll` for up to 1 ms, and enables it again | Chosen. Nothing waits unread |
| The same, also beside other callers | Three goroutines took 150 to 156 µs instead of 111 to 116, and on one processor 120 to 131 instead of 40 to 66. So 64 calls after any overlap leave the socket to the reader, and so do all calls on one processor |

The socket must be outside the runtime's poller for this, so `DirectConn` has its own epoll sets again, which had just been
removed for simplicity. If the caller reads an event that needs a callback, a goroutine takes over the rest of the input,
because the caller may hold a mutex that the callback takes.

Three alternating runs with `GOMAXPROCS=4`, at a load average near 100 on 32 vCPUs, so only the ratios mean much:

| One lock and its release | Before | After |
|---|---|---|
| Wall time over the bare round trips of the same run | 0.8, 1.2, 2.4 | 0.5, 0.8, 1.2 |
| CPU time over theirs | 1.0, 1.3, 1.8 | 0.5, 0.7, 1.1 |
| Voluntary context switches | 2.4 to 2.6 | 0.9 to 1.5 |
| CPU time with 3 goroutines, µs | 78 to 116 | 81 to 101 |
| CPU time with 256 goroutines, µs | 11 to 19 | 13 to 19 |

Four more pairs, at a load average near 60, gave wall-time ratios of 1.4 to 2.9 before and 0.6 to 1.1 after. The pipelined form
took 583 to 630 ns before and 600 to 647 after, and 256 goroutines 4.9 to 6.2 µs before and 4.6 to 7.4 after.
