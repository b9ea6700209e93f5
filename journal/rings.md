# Shared-memory rings for hot clients

## Problem

A Go client's lock and unlock with a local master is two round trips on a Unix socket, and so four wake-ups. The goal was 0.2 times
da295f6, by default, without a worse p99 on busy cores or with remote masters. Earlier prototypes had shown that rings gain nothing
without spinning, and that spinning for a remote master raises the p99 on busy cores from 0.29 to 4.1 ms.

**On idle cores the result is 0.04 times da295f6. On busy cores it is 0.12 to 0.6, so the goal is missed in the runs in which the kernel keeps both processes on one core.**

## Design

The prototypes moved a connection to rings for good, with doorbells. That needs a second implementation of backpressure, of the detection of
stopped clients, of the close's confirmation and of the mount's handover. Since a ring gains only while its reader spins, here it carries bytes
only then, and the socket remains the connection ([protocol](../docs/protocol.md#rings)). The reader opens the ring at its offset in the stream, and
the writer commits by compare-and-swap against that offset. So order needs no other rule, and a paused, backlogged or incomplete input closes the ring and is the socket's case again.

| Decision | Reason |
|---|---|
| The daemon creates the memfd | It receives no descriptor from a client, whose close could block, and it sets the seals itself |
| One page for both directions | Synchronous callers have one short frame in flight. A longer frame or a batch takes the socket |
| Rings are requested after 64 hot calls | Short-lived and cold clients pay two clock reads for each call, and nothing else |
| An inherited session gets no rings until the daemon restarts | It does not know the stream's offsets, and only the mount inherits |

The seals do not prevent a client from punching a hole in the page. The daemon then reads zeros, and closes the connection. Its page fault
waits for a punch in progress, so a client that is preempted inside that call can delay the daemon; this was not measured. The seal against it would also forbid the client's mapping.

## Method

Three nodes at nice −20 and the clients shared 3 vCPUs of a 32-vCPU AMD EPYC guest whose other cores were loaded. A halted vCPU wakes slowly there: da295f6 took
142 µs for a pair, against 54 on the prototypes' machine. **Busy** adds a CPU-bound process on each core. A client locks and unlocks 20 names in turn. Figures are
microseconds for a pair, medians (ranges) of 3 to 7 alternating runs of 1 or 2 s. "Off" is the same commit with the client's spinning disabled, so it has the
[changes of the event loop](cold-requests.md). `go test . -run '^$' -bench LocalMaster` repeats the first row, and gave means of 4.6 to 5.1.

## Result

| Load | da295f6: p50; p99 | Off | Rings |
|---|---|---|---|
| Local | 142 (126–157); 258 | 51 (48–55); 149 | **5.2** (4.7–5.5); 14 |
| Local, `UnlockAsync` | 75 (63–79); 169 | 26 (25–29); 68 | 3.8 (3.0–3.9); 9 |
| Local, busy | 42 (38–43); 255 | 36 (29–38); 178 | 25 (4.6–27); 201 |
| The same, another series | 43 (40–46); 227 | | 5.3 (3.9–7.0); 79 |
| Remote | 301 (270–344); 541 | 173 (168–195); 495 | 331 (166–399); 1,262 |
| The same, another series | 341 (287–366); 797 | 174 (146–325); 495 | 188 (143–354); 753 |
| Remote, busy | 186 (138–256); 3,200 | 106 (94–157); 1,299 | 113 (86–151); 2,279 |
| 10% remote | 139 (134–148); 443 | 53 (49–57); 316 | 55 (50–187); 515 |
| Local, 100 pairs a second | 391 (311–445); 902 | 389 (201–458); 1,077 | 428 (211–474); 1,702 |
| The same, busy | 240 (125–295); 4,322 | 214 (165–284); 4,217 | 266 (204–319); 3,877 |

With a remote master or a cold client, "Off" and "Rings" run the same code, so their differences show the noise. A hot local pair takes 12 µs of CPU time instead of 140.
Saturated throughput on two server cores, whose pipelined clients never use rings, was 0.98 (0.73–1.09), 1.27 (0.81–1.46) and 1.22 (0.67–1.25) million operations a second.
A daemon took 0.52% (0.45–0.74) of a core in the 5 s after a hot client's exit with da295f6, and 0.46% (0.38–0.51) with rings.

The floor is 1.5 µs. The client works for about 1.5 µs of a pair and spins for the rest. The daemon's profile is flat, and includes one `epoll_pwait` for each request, which keeps the sockets served.

## The neighbors

The first version yielded once after each socket write. A neighbor with 700 pairs a second then had five to seven times its p99, but only beside a daemon at nice −20: the kernel queues
a woken client on the waker's core, and one `sched_yield` of so heavy a thread does not let it run.

| Variant | Neighbor's p99, idle | Busy | Hot client's p50, busy |
|---|---|---|---|
| da295f6 | 411 (288–1,465) | 712 (502–2,610) | 44 |
| One yield | 2,936 (654–3,856) | 2,366 (1,404–3,197) | 26 |
| A yield at each poll for 500 µs | 397 (318–513) | 2,699 (1,950–3,758) | 6.4 |
| **Close the rings for 500 µs** | 319 (263–514) | 729 (484–2,404) | 6.0 |

A connection's own wake-up was then exempted, so that bursts of 50 pairs gain too (p50 4.9 against 148). With more hot processes than cores, the spinning clients
still delayed the sleeping ones. The daemon therefore asks spinning clients to yield during those 500 µs. That costs the median, and was kept for the p99:

| p50; p99 | da295f6 | No yield | **Yield** |
|---|---|---|---|
| 16 hot processes | 218; 2,237 | 39; 3,497 | 206; 2,239 |
| The same, busy | 215; 4,718 | 60; 6,424 | 148; 3,777 |
| 4 hot processes | 122; 326 | 15; 315 | 36; 314 |
| 4 hot clients in one process, busy | 124; 3,487 | 6.9; 495 | 60; 3,252 |
| The neighbor | 161; 593 | 126; 671 | 115; 834 (353–1,744) |
| The neighbor, busy | 102; 848 | 102; 1,755 | 89; 1,006 (303–1,752) |

## The mount

The mount uses the same client, but its calls are a FUSE round trip apart, so it never became hot in loops of `flock`, `fcntl`, `creat` or `stat`. With spinning
forced, those took 0.6 to 1.25 times as long in three noisy runs each. That was no clear gain for a spinning thread, so it has no rule of its own.
