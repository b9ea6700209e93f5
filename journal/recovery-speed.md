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

## Two more guesses

On a quiet 32-core machine with 16 nodes, service is back 0.71 to 0.81 s after the fence, but other groups' p99 is 5 to
8 ms during that time, against 0.8 ms before. Two more guesses, three alternating runs each:

| Change | Other groups' p99, ms | Decision |
|---|---|---|
| None | 5.8, 6.2, 5.2 | |
| Fault in all reserved memory ahead of the import (d5d48d2) | 8.5, 5.3, 7.3 | Reverted |
| That, and a link window of 8 KiB for recovery instead of 32 | 7.0, 4.7, 4.3 | Not kept: it needs more packets, and packets are the limit on separate machines |

## After the one-pass survey

[survey.md](survey.md) replaced the collections for most groups. These runs are `heavy-master` with 16 nodes and 10 million
resources on the quiet machine, in a build with timers around each task. Each row adds to the one above. The ratio is other
groups' p99 during the recovery over their p99 before it; it rests on about 600 requests for frames.

| Change | Frames, s | Ratio | Ungroupable, s | Ratio |
|---|---|---|---|---|
| Collections (above) | 0.71–0.81 | 6–8 | 4.7 | |
| One pass | 0.70, 0.74, 0.79, 0.78 | 4.7, 7.8, 5.8, 8.7 | 2.42 | 11.3 |
| Reports applied in the background, one task for each loop iteration; a noisy host | 0.71, 0.93, 0.96 | 5.2, 6.0, 2.9 | | |
| `sched_yield` between slices; the same host | 0.95, 1.15 | 2.3, 4.1 | | |
| An adaptive yield; orphans assigned by load, not to their main user | 0.76, 0.77, 0.75 | 2.6, 2.1, 1.4 | 2.84 | 6.9 |
| Prefetch in shard scans; a 4 KiB window for announcements; reports in 32 KiB writes; no report from a holder with a live master, or with only new requests | 0.72 | 2.0 | 2.61, 2.51, 2.52, 2.36 | 4.0, 4.7, 3.7, 4.6 |
| The same without the timers, at e79764b | 0.72, 0.63, 0.59 | 2.6, 3.5, 3.0 | 2.31 | 6.0 |

A full-size run on one machine (96 nodes, 248,209 operations a second, kernel limits) had no violation or refusal. Its times
mean nothing: the host withheld more processor time than it gave, and the recovery took 7.7 s.

**The tail was the scheduler, not the imports.** I had blamed foreground imports, and moving them gained little. The timers
showed almost no step over 1 ms, yet steps of exactly 4.2 ms now and then, and load processes that sent 2 to 4 ms late. The
kernel queues a woken process on the waker's core although others are idle, and a daemon with background work never
sleeps. A yield between slices fixes that. Beside busy processes it would hand each of them a whole time slice, so a yield
that takes over 1 ms suspends yielding for ten times as long. On 96 two-core machines the yield made no measurable difference.

**The main user was the worst target.** Groups of the lost shards went to the two holders, which were already the
bottleneck, until they reached 1.30 times their share. That cost up to 0.25 s. Assigning by load left mastery at 1.03
times the mean after the recovery, against 1.14 to 1.30.

**On separate machines, pending requests undid a sixth of the gathering.** After 6 s without a master, many groups have a
new request waiting somewhere. Those nodes reported a size without records, so the directory discarded its copy and
collected the group again. Such a request needs no report at all. The same runs showed 9,000 packets a second of 2 kB on
each holder, because a timer, and every wait for one full link, flushed all 95 links.

## Fewer packets

On 96 machines packets were the limit, and two sources of them were avoidable.

**Waiting requests polled.** A lookup that a recovery held up was answered with "retry", and repeated every 32 ms. After 6 s
without a master, many groups have a request waiting. I estimated several times the steady message rate on every node from
that, at the time when the network is needed most; I did not count them on the machines.

| Option | Verdict |
|---|---|
| A longer backoff | Adds its length to the recovery. Rejected on paper |
| The directory keeps the lookup and forwards it later | It would store names, and a lookup can carry a request that is canceled meanwhile. Rejected on paper |
| The directory delays its "retry" until the group or shard is ready | Chosen. It takes 12 bytes, and to the requester it is only a slow answer |

In the engine's test, 100 waiting groups now send at most 500 lookups in a second. The backoff allows over 3,000.

**A lock took 10 bytes.** A holder's locks differ little from one to the next, so an entry now holds differences: 2.4 bytes for
a lock of a frame sequence in fresh memory. Where the holder's cells are scattered, the format needs about 6. The benchmark's
holders have fresh memory, so it shows the better case. The holder's processor time did not change (0.30 s before, 0.29 and 0.30 after, 96 engines).

These two and the shorter hash chains of [memory-layout.md](memory-layout.md) were measured together with real processes, so I
cannot split their gains. [baseline.md](baseline.md) and [separate-machines.md](separate-machines.md) have the runs.

| `heavy-master`, service back after the fence, s | Before | After |
|---|---|---|
| 16 nodes, frames, alternating | 0.60, 0.69, 0.57 | 0.48, 0.59, 0.56 |
| 16 nodes, ungroupable, alternating, a noisy host | 3.21, 1.97, 2.09 | 2.20, 2.39, 2.21 |
| 96 nodes on one machine, 300 s | 1.63 | 1.33 |
| 96 machines, 24 s, one set of machines | 1.59 | 0.92; 1.06 to 1.33 in three other runs |
| 96 machines, ungroupable, different sets | 5.8 | 4.7 |

On 96 machines a holder sent 9 MB where it had sent 32, and other groups' p99 rose 1.6 times where it had risen 2.5 times.

**Tried and not kept: finding a holder's groups through the index.** With frames there are few groups, and the scan of all cells
looked like waste. But it also visits the groups in memory order, where their locks follow one another. The holder's time rose from
0.24, 0.26 and 0.29 s to 0.43, 0.39 and 0.43 s.

## What is left

A holder of frames spends 0.24 s encoding and the rest importing its own share, in system calls and in yields. With
ungroupable names, other groups' p99 is still four times its steady value. Its slowest requests fall where all daemons scan
at once, and where the lost shards' orphans are collected.

A joining node's shards are out of service until it has their entries: under 0.1 s, process start included. With
ungroupable names that was 0.35 s, until holders stopped repeating their live master's report. Letting the former owner
serve until the new one is complete would remove the pause, but needs generations that are ordered within an epoch across
two directories. I did not build it.
