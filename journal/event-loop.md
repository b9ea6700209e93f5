# The event loop

## Problem

At studio load a daemon handles about 2,600 operations a second, so nearly every message finds it asleep. The cost of
an operation is then its wake-ups and system calls. The least possible for a remote grant is three wake-ups of daemons
(requester, master, requester), each with one `epoll_wait`, one read and one write.

One goroutine therefore owns every client and peer socket and calls the engine directly. It reads each ready socket
once per iteration (level-triggered, so there is no read that returns `EAGAIN`), writes each socket once, and keeps
deadlines in a timerfd that is set again only when a deadline moves earlier.

All figures are from a shared 32-vCPU KVM guest (AMD EPYC, Linux 7.3, Go 1.26.8) that other work loaded at times. A
wake-up there costs about 50 µs, and more from a long idle.

## How the goroutine waits

| Mode | Mechanism |
|---|---|
| Blocking | An ordinary `epoll_wait` system call |
| Parked | The goroutine parks in Go's poller, which watches the loop's epoll descriptor. All other calls are raw |
| Direct | A raw `epoll_wait` that the scheduler does not know about |

The load was `loftlock echo-serve` with Poisson arrivals, 160-byte messages and the path client, A, B, A, client over
TLS. CPU is that of all daemons per request. Modes alternated within each row.

| Load | Measure | Blocking | Parked | Direct |
|---|---|---|---|---|
| 3 daemons, idle | CPU per daemon | 0.002% | 0.000% | 1.9% |
| 3 daemons, 100/s each | µs per request; context switches | 1,367; 27.7 | 372; 2.9 | 519; 4.9 |
| 3 daemons, 2,600/s, free cores, 2 runs | µs per request | 129, 135 | 102, 111 | 103, 110 |
| 16 daemons, 2,600/s, 6 cores, median of 5 | µs per request | 95.0 | 89.7 | 85.0 |
| | p50 and p99, ms | 1.22, 7.2 | 0.83, 5.3 | 0.76, 6.5 |
| 20 daemons, 2,600/s, 8 cores, median of 5 | µs per request | | 93.4 | 90.6 |
| | p50 and p99, ms | | 0.85, 6.9 | 0.81, 6.7 |

The last rows leave out three further runs of each mode, during which the machine's load average rose above 100: 66 to
91 µs parked, 71 to 83 µs direct, and a p99 of 8 to 23 ms in both.

- Blocking is the worst under any load. Each call wakes the runtime's monitor thread, which then polls at 20 µs
  intervals until it has taken the processor away.
- Direct fails the idle target. The runtime sees a running goroutine and preempts it with a signal every 10 to 20 ms.
- The wrong guess was that parking would cost much more than direct, because it adds `epoll_wait` calls and a pass
  through the scheduler. The preemptions of direct mode take back most of that. Direct saves 3 to 5% of CPU and 4 to 8%
  of the median when cores are scarce, and nothing that can be told from noise at p99.

The loop at first parked, and went direct above 500 wake-ups a second. Direct mode starved lease renewal and was deleted
([lease-starvation.md](lease-starvation.md)); the loop then always parked, until [blocking came back](cold-requests.md) with a bound.

Parking has one trap, found by reading the runtime. The thread that wakes the loop is the one that polled the
process's other sockets, and raw calls never wake the monitor. A loop that stays busy, as in a recovery, thus leaves
lease replies unread until the next Go timer. In an experiment another goroutine's read took about 300 ms. With a yield
after 5 ms of unbroken work it took about 10 ms.

## TLS in the loop

The next paragraph is the first design; [deletions.md](deletions.md) has the present one.

Handshakes run in goroutines, and the socket then moves into the loop. The `net.Conn` under `crypto/tls` hands over one
whole record at a time, also during the handshake. So nothing is left buffered at the move, and `tls.Conn.Read` is never
called in vain. Records carry at most 4,000 bytes, because each connection keeps a buffer for its largest record. A
connection takes 13.7 kB of heap when new and 14.5 kB after bulk traffic. By its source, `crypto/tls` allocates 24 bytes
per received record; the loop and the daemon allocate nothing per request.

Pipelined 256 deep, three echo daemons carried 1.88 million requests a second at 1.09 µs of daemon CPU each. In a
profile of the real daemon at studio rate, 63% of the samples were in the kernel, two thirds of those in wake-ups and
context switches, and no function of the loop or the daemon reached 1%.

`TCP_USER_TIMEOUT` replaces a connection after 2 s without an acknowledgement. After a 4 s partition made with blackhole
routes, a waiting request was granted 4, 22 and 28 ms after the repair. Where packets are dropped silently, the kernel's
1 s SYN retransmission can add to that.

## What stays out of the loop

- The client registry is written by a goroutine, and a connection's first lock requests wait for it, so that a stalled
  disk delays no existing client. Connecting and getting a first grant took 0.8 ms.
- Log records go through a bounded queue.
- At first every lock dump went straight to the engine. With the machine about 30 times oversubscribed, a test that sent
  64 dumps of 300 holders at once twice got its node declared dead. It did not recur at lower load; the likely cause is
  one iteration that outlasted the failure timeout. Four dumps now run at a time.

## Process size and start-up

| Imports of an empty program | Size | Median start, 200 runs |
|---|---|---|
| raft, bbolt, cobra, `crypto/tls` | 7.3 MB | 6.8 ms |
| and an HTTP server | 11.3 MB | 7.4 ms |
| and the Prometheus client | 12.8 MB | 9.5 ms |

Every `loftlock run` would pay the Prometheus client's 2.2 ms, so the daemon writes the text format itself.

The daemon sets `GOMAXPROCS` to 3 and `GOGC` to 25; neither value was tuned by measurement. In an idle cluster of 96,
daemons had 19 to 27 MB resident. Over 10 s two plain members used 0.13% of a core, four voters 0.16 to 0.20% and the
coordinator 4.2%.

A `LocalSession` alone took 0.77 to 0.93 µs per lock or release, without an allocation. About 80% of that was the engine
and 12% the clock. Later work is in [embedded.md](embedded.md) and [daemon-speed.md](daemon-speed.md).
