# Recovery speed

## Problem

The first `heavy-master` runs (12 nodes, 3 million resources on the dead master, two holders) missed the recovery target widely: service
was back 2.7 s after the fence for frames and 19.7 s for ungroupable names, against 1 s and 3 s. Other groups' p99 rose
from 2.4 ms to 70 ms, and to 296 ms.

## Roofline

The rebuild spreads over all survivors, but the two holders do not: each must report and send 3 million records from one
thread. A cache miss costs 200 to 300 ns here. Frames are 10,000 groups whose records are nearly sequential, so the
floor is about 0.3 s. Ungroupable names are 1 million groups in hash order, each visited three times (report,
collection, announcement) with about four dependent misses: about 3 s, unless the misses overlap.

`BenchmarkRecovery` in `internal/engine` gives the busiest engine's processor time, without sockets.

| Step | Frames, holder s | Ungroupable, holder s |
|---|---|---|
| First version | 0.88 | 4.23 |
| Entries of 10 bytes in batches instead of 32-byte messages; reports and announcements without names; a main user that declined is not asked again | 0.64 | 3.23, 3.62 |
| Prefetch that walks 16 hash chains in step; no allocation for each collection | not measured | 2.57 |

I made the changes of each row together, so I cannot split their gains.

## Other groups' latency

A holder answered each collection as it arrived, and 11 directories each kept 256 KiB of them in flight: 30 ms of work
in front of any request. Collections are now a background job in slices of about 100 µs, with their own small link
window. With real processes that took other groups' p99 from 70 to 3.4 ms (2.4 ms before the failure), and the recovery
of frames from 2.7 to 1.1 s. A lookup for an orphan also moves it to the front of the placement queue.

## What did not help

- Collecting recovery messages for up to 4 ms on a busy node, to save writes: 7.97 s before and 7.85 s after, for
  ungroupable names on a loaded machine. I kept it, since with 95 peers a write to each costs more than a slice.
- Prefetching seven cache lines of every group in a batch of ordinary requests made `BenchmarkLockUnlock` slower (3,745
  and 3,860 ns against 3,653 and 3,056). Prefetching only the parts that each message type reads gained 2.5% in the peer
  benchmark (437, 490, 484 thousand operations per CPU-second before; 443, 499, 496 after). Half of that load's time is
  in the kernel.

## A cost of huge pages

A profile of a filling node had 14% of its time in zeroing huge pages, about 5 ms for each, in the event loop: the host
backs a guest's memory on first touch. A goroutine now makes the next huge page resident when use comes within 512 KiB
of it.

## What is left

On a quiet 32-core machine with 16 nodes, service is back 0.71 to 0.81 s after the fence, but other groups' p99 is 5 to
8 ms during that time, against 0.8 ms before. Two more guesses, three alternating runs each:

| Change | Other groups' p99, ms | Decision |
|---|---|---|
| None | 5.8, 6.2, 5.2 | |
| Fault in all reserved memory ahead of the import (d5d48d2) | 8.5, 5.3, 7.3 | Reverted |
| That, and a link window of 8 KiB for recovery instead of 32 | 7.0, 4.7, 4.3 | Not kept: it needs more packets, and packets are the limit on separate machines |

Imports still run in the foreground, 32 KiB or 3,000 locks for each read. Making them a background job as well is the
next thing to try. It needs the entries queued in order with the messages that follow them.
