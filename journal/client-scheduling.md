# Serving clients in turns

## Problem

The loop read 16 KiB from every ready connection in each iteration and gave it all to the engine. Sixteen scanners thus
made long iterations, and filled the engine's and the links' FIFO queues, in which a neighbor's request came last. And a
client that was paused for memory was not read at all, although its releases were what would free the memory.

## Design

Turns alone shorten the iterations but not the queues behind them, so there is also a window of requests in flight. A window
must not count a request that waits for a holder, or a client with many waiters could not send the request that unblocks them.
The daemon therefore asks the engine for every ticket, and also stops counting a request after 5 to 10 ms.

Small turns cost throughput, so they apply only while another client is interactive. The first request of a client that has been
silent for over a second can therefore find 2,048 requests ahead of it.

## Measurements

`BenchmarkNeighbor`: four nodes, scanners in their own processes, and a neighbor with 500 requests a second. The 32-vCPU
machine had a load average of 85 to 325 from other work. So even the quiet p99 is milliseconds, and single p99 figures are noisy.

| 16 scanners, 16,384 deep | Neighbor's p50, ms (quiet: 0.3 to 0.6) | p99 over quiet p99 | Scanners, thousand operations/s |
|---|---|---|---|
| Before | 18.7, 21.8 | 14.7, 41.9 | 471, 394 |
| Window 256, turn 128 | 1.55, 1.46 | 2.4, 3.1 | 243, 282 |
| Window 128, turn 128 | 1.83, 1.51 | 5.3, 2.3 | 228, 255 |
| Window 128, turn 32: chosen | 0.54, 0.60 | 1.1, 2.4 | 290, 239 |
| The same, with the engine split into roles and a shorter read-ahead | 0.67, 0.56, 0.70, 0.70, 1.05 | 2.2, 9.6, 2.3, 4.2, 2.1 | 165 to 229 |

The wrong guess was that larger turns would give the scanners their throughput back. They did not.

At a depth of 256 the last row's ratios were 3.0, 3.8, 18, 2.1 and 28. In the last of these runs I printed the slow requests: all
those above 15 ms were in the first phase, while the cluster and the scanner processes were starting. The benchmark now warms up for
half a second. Its first version also measured the quiet phase while the scanners' releases were still queued, and gave
the old daemon a ratio of 0.19.

With the warm-up, three runs gave 2.4, 1.9 and 2.1 at a depth of 16,384, and 1.5, 1.6 and 1.6 at 256. An idle machine has a
lower quiet p99, and was not available.

One dispatch of 128 ready connections was seen to take 21 ms, so the loop now ends a dispatch after 1 ms and keeps the other events.
Its effect on latency was not measured.

## Cost

The daemon now keeps a record of each unanswered request, which also gives the wait-time metrics. With a map, four pairs of
simultaneous saturated runs lost 7 to 10% of their throughput, although the map and the scheduler were about 3% of a profile. Low
IDs are now array indexes. Four more pairs gave −18, −9, −6 and +13%, which says nothing; this needs a quiet machine.
