# Speed outside the engine

**Problem.** At studio load the daemon's CPU should stay within 1.25 times the echo daemon's, and its latency should
survive cores that are busy with rendering.

All figures are from a 32-vCPU KVM guest (AMD EPYC, Linux 7.3) whose load average from other work was 35 to 270. Runs
that alternate differed nearly twofold in CPU and tenfold in p99. What worked was to run the variants **at the same time on
the same cores**, so that they share the noise. "Studio" below is `bench --scenario studio` with 8 nodes and 20,000
operations a second for 6 s.

## Where the time goes

Counts for 16 nodes at 40,000 operations a second, over 2 s:

| | Context switches | `epoll_pwait` | Sends | Receives | `futex` | Preemption signals |
|---|---|---|---|---|---|---|
| Daemons | 76,748 | 56,724 | 54,479 | 64,583 | 4,426 | 1,616 |
| Echo daemons | 78,655 | 55,388 | 48,999 | 60,754 | 3,751 | 1,592 |

So the daemon is at the floor in wake-ups. Its profile is 70% kernel, 13% engine, 5% loop and daemon, 4% TLS and 3% Go
runtime. The rest of the gap to the echo daemon is the engine, where `FindLock` (1.8%) is the largest item, and 11% more
sends. The ratio was 1.46 and 1.16 before the changes below and 0.76, 1.25 and 1.29 after. Its two halves are measured
one after the other, so the machine's load decides it.

## Yielding before the runtime preempts: removed

This got healthy nodes fenced; see [lease-starvation.md](lease-starvation.md).

In direct mode the runtime preempted the loop 50 times a second, and each time woke another thread. `runtime.Gosched`
wakes one too. `runtime.goyield` does not, and the runtime keeps it for `go:linkname`. The loop calls it every 4 ms.

| Studio, simultaneous | Daemons' cores, four runs | Change |
|---|---|---|
| Before | 0.850, 0.778, 0.721, 0.738 | |
| Yield | 0.797, 0.730, 0.632, 0.672 | −6 to −12% |
| Profile-guided optimization | 0.852, 0.786, 0.726, 0.740 | 0 to +1% |
| 100 µs time slice | 0.879, 0.798, 0.734, 0.758 | +2 to +3% |

## The client's spurious wake-ups: removed

Go's poller registers every socket for `EPOLLOUT`, so the daemon's read of a request woke the client, even if no answer
was due. The client now keeps its socket in epoll instances of its own, which cost two more descriptors. The echo
floor's client does the same. In nine simultaneous pairs the load processes' CPU fell by 3 to 9% and the daemons' changed
by −5 to +2%. Context switches, counted in four, fell by 7 to 11%. p99 moved by −13 to +14%.

## Profile-guided optimization: not shipped

The profile came from four saturated daemons. At studio load it gains nothing (above). Saturated, operations per
CPU-second changed by −10 to +18% in nine alternating pairs (median +7%), and by −8, −5 and +8% in simultaneous ones.
That does not pay for a profile that goes stale and makes every first build compile the standard library again.

## Scheduling: an option

With a busy loop on each of four cores, alternating:

| Studio | p99, ms | p99.9, ms |
|---|---|---|
| Default | 4.8, 6.1, 5.5, 3.9, 7.1, 7.1 | 6.9, 10.2, 8.5, 6.3, 11.7, 15.2 |
| 100 µs slice for the daemons | 3.0, 5.0, 3.8, 3.2, 4.2, 6.5 | 5.2, 8.6, 6.6, 6.5, 10.3, 11.5 |
| 100 µs for the clients too | 3.3, 1.6, 2.8 | 5.4, 3.1, 6.1 |
| 500 µs for the daemons | 5.8, 5.3, 4.0 | 16.9, 8.2, 6.9 |
| Timer slack of 1 µs | 6.0, 6.1, 5.3 | 15.5, 9.5, 9.7 |

The wrong guess was that the short slice is free, and it was briefly the default. Saturated beside the busy loops, it
lost 10, 38 and 51% of the throughput (an earlier series, under a changing load, had −31, +102 and +28%). In simultaneous
runs with five to eight runnable threads per core it lost 7 to 27%, and studio p99 changed by −4 to +51%. So it is
`short_time_slice`, off by default. Timer slack does not apply to a timerfd.

`sched_setattr` also sets the nice value. An experiment that passed zero lost nine tenths of its throughput beside work
at nice −15, so the daemon reads the attributes first.

## A shared-memory ring: not shipped

The prototype is `benchmarks/ring` in commit 245817f: two processes, no work, no spinning, an eventfd to wake a sleeping
reader. Three alternating runs each:

| Load | Measure | Socket | Ring |
|---|---|---|---|
| About 1,750/s | Server CPU per request, µs | 36, 45, 47 | 30, 31, 33 |
| | Median round trip, µs | 75, 93, 95 | 71, 72, 79 |
| 2,000 to 2,500/s, busier machine | Server CPU per request, µs | 26, 25, 23 | 21, 20, 25 |
| 64 deep, batched | Million requests/s | 1.5, 1.4, 1.7 | 1.2, 1.2, 1.0 |
| 256 deep, 16 per write | Million requests/s | 3.1, 2.4, 1.7 | 3.7, 3.2, 2.9 |
| 64 deep, one per write | Million requests/s | 0.47, 0.46, 0.47 | 0.87, 0.82, 1.21 |

The ring keeps both wake-ups and saves the socket's buffers and one read, about a fifth of an idle server's CPU. It wins
clearly only for a client that does not batch, and the Go client batches. It would need a second transport, the socket
anyway to detect a client's death, and a daemon that distrusts memory which the client can change while it is decoded.
It is the next thing to try for CPU at studio load.

## The allocation per TLS record: left

Allocation was 0.54% of the daemon's samples and the garbage collector 0.12%. Only a record layer of our own could remove
the 24 bytes, and all of `crypto/tls` outside AES is 2.5%. It was built later, for memory (peer-connections.md).

## Resident memory

Two thirds of an idle daemon were pages of the executable. With Go 1.26, a `MethodByName("Methods")` in protobuf 1.36.11
made the linker keep every exported method; 1.36.12 removes 2.3 MB. In an idle cluster of 96, over three
alternating starts, the median daemon went from 19.0 to 19.4 MiB down to 17.6, and the largest from 24.6 to 25.2 MiB down
to 22.6 to 23.5. The second executable also had the other changes made meanwhile.

The guess that the Go heap grows under load was wrong. While one node took 23 MB of locks, its heap grew by at most
0.3 MB, the runtime's metadata by 0.2 MB and the executable's resident pages by 0.45 MB. The largest uncounted part is the
last, partly used huge page of a table.
