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

## One queue and one window

Memory pressure had a mechanism of its own: a client with 12 lock requests in a turn paused for 100 ms, while the scheduler's threshold
was 32. Now one threshold of 16 defines a pipelining client, and pressure only selects a third row of limits. A smaller window alone
would limit no rate, since a local master answers at once. Under pressure a request therefore stays in the window until it expires.

A turn also computes its limits once, and decodes only the requests that it will handle. Before, a turn of 8 decoded and prefetched 64.
The deferred requests stay, because releases must pass them. The buffer limits stay too: they bound memory, not requests.

Three alternating runs on an idle machine:

| Scanners, depth | Neighbor's p99 before, ms | After | Over the quiet p99 before | After | Scanners before, thousands a second | After |
|---|---|---|---|---|---|---|
| 16, 16,384 | 1.18–1.65 | 0.95–1.06 | 2.3–3.3 | 1.8–2.1 | 351–368 | 383–415 |
| 16, 256 | 0.82–1.23 | 0.66–0.80 | 1.6–2.4 | 1.4–1.6 | 326–337 | 317–335 |
| 16, 24 | 0.63–0.84 | 0.52–0.65 | 1.6–2.4 | 1.4–1.9 | 439–479 | 364–442 |
| 1, 16,384 | 1.22–1.78 | 1.17–1.58 | 2.6–3.9 | 2.2–3.3 | 341–378 | 339–375 |

Three later, shorter runs compared a0055ae with 9aba82f on 16 cores, beside another test. The rows' median p99 went from 2.0, 1.3, 1.0
and 3.1 ms to 1.7, 1.4, 0.6 and 2.5, and every p50 fell by a fifth or more. The median ratios were 2.7, 2.4, 1.3 and 4.3, so the goal of 2 is not met.

The p99 of `job-launch` on 96 daemons, in two runs, was 35–46 ms before this change and 46–53 ms after it. With the later changes
to the loop and the engine it was 33 ms. a0055ae had 153 ms, and 881 at 20% steal. A third run had about 100% steal, and seconds for every build.

## Interactive output first

A neighbor's request or answer was written only after the same iteration's turns of the queue. Such an iteration now skips the queue, but never two in a row.
Three runs of `-benchtime 4x`, with the variants at once on 10 cores each. The quiet p99 was 0.34 to 0.55 ms.

| Scanners, depth | p50 before, µs | After | p99 over quiet before | After |
|---|---|---|---|---|
| 16, 16,384 | 311–336 | 218–233 | 3.8, 2.6, 2.4 | 6.8, 2.5, 2.5 |
| 16, 256 | 165–172 | 108–124 | 2.7, 2.5, 2.4 | 2.3, 2.2, 2.4 |
| 1, 16,384 | 177–205 | 127–136 | 5.3, 6.6, 5.8 | 4.6, 5.6, 4.9 |

The scanners lost nothing, but the goal for the p99 is still missed. 54b51be had 6.8, 3.4 and 2.8 in the last row. In a trace before this change, the
longest of about 200,000 iterations on the scanners' node took 1.9 ms of CPU time, in its writes. Two dispatches on other nodes took 2.6 ms, for an unknown reason.
