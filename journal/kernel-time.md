# Less time outside the engine

## Problem

The goal was twice sharded Valkey's throughput in `benchmarks/peers`, which leaves a daemon 1,400 ns for an operation. With the
[cheaper engine](engine-cost.md) it took 2,600: 35% in the kernel, 14% in the daemon, the loop and TLS, and 50% in the engine. A TCP
send cost 11 µs. The p99 at 250,000 operations a second was five to ten times Valkey's.

**The goal was missed: the result is 1.0 to 1.35 times Valkey, and 0.75 to 0.95 times de51638.**

## Method

All figures are from an idle 32-vCPU AMD EPYC guest whose host has other tenants. Single runs of one build differed by 20%, so the first
comparison said nothing. The variants' clusters then ran side by side, and took turns in random order for 200 ms each. A figure is
the geometric mean of 6 to 18 such rounds of the uniform exclusive load, for each of three to six runs. Two identical clusters
differed by up to 3% in 16 rounds, and by up to 8% in 6.

## Kept

Each row is compared with the code just before it.

| Change | Throughput, % | Other effects |
|---|---|---|
| More heap slack while the loop has 10,000 events a second | +5, +5, +4 | p99 3.8, 6.8, 5.5 ms to 4.8, 1.6, 1.3 |
| One `tls.Conn.Read` for a packet; no copy of the last record | 0, −4, +6 | One allocation for a packet, not two. p99 1.7, 1.5, 2.0 ms |
| [One fair queue](client-scheduling.md#one-queue-and-one-window) | +1, +4, −6 | |
| No hashing or search in a request's bookkeeping | +2, +7, +4 | |
| A loaded loop polls for 100 µs before it sleeps | +3, +3, +5 | At 250,000 a second: p50 −8%, on 3.9 cores for 3.5 |
| A loaded loop reads a second batch before it writes | 0, +4, +2 | The clients use 11% less CPU |

A loop is loaded while it works more than it waits. The last three rows together took 16 saturated nodes from 2.6–2.9 to 3.3–3.6
million operations a second. At studio load on 96 daemons, the p99 was 2.3–5.8 ms before them and 2.0–4.2 ms after, on 15.4–16.2
and 15.6–16.1 cores, with up to 9% steal. That is 1.16 to 1.24 times the CPU time of the echo daemons, which use the same loop.
An idle daemon had 27 to 29 MB.

The slack follows the loop's events and not the rate of collections, because a new cluster's handshakes would otherwise enlarge
every idle daemon. The remaining allocation is inside `crypto/tls`. With `GOGC=2000` the p99 is 0.90–0.99 ms against 0.85–1.14,
so the collector no longer explains the gap to Valkey's 0.63–0.65.

## Shared-memory rings: built and removed

Commit c10fad3 has them. The daemon passes a sealed memfd with a 32 KiB ring each way, checks the client's offsets, and copies
requests out before it decodes them. The socket carries wake-ups and the close.

| In the same four runs of 6 rounds | Throughput, % |
|---|---|
| Rings | +4, +12, +15, −1 |
| A second batch | −2, +8, +14, −2 |

The wrong guess was that rings would remove the client socket's 9% of the profile. They removed 4 points. Most of a send is the
interrupt that wakes the client, and a ring's wake-up needs it too. The two designs were not measured together, and their gains may add.
Rings take 400 lines, 64 KiB for each client and a second transport, and help only a saturated daemon. The second batch takes five lines.

## Not kept

| Variant | Throughput, % | Reason |
|---|---|---|
| The client polls for 200 µs | +6, +1 | 6.8 client cores for 2.5 |
| Up to four more batches | −2 on average | With a fixed pipeline depth, the other nodes run out of work |
| At least 100 µs between iterations | −7, −9 | Slower |
| One write in flight on each link | +1 | Within the noise |
| Reno for BBR | −1 | The same |
| No `runtime.Gosched` in a busy loop | −4 | The same |
| Prefetching the arena's next free cell | +1 | The same, although that load is 2% of the profile |
| Huge pages from the arena's first byte | +1 | The same |
| No prefetching of groups | 0 | This load has only about 10,000 groups |
| Profile-guided optimization | +4 | Two CPU minutes for a first build, and a profile that goes stale |

## Claims

With demotion enabled, throughput fell from 1.10–1.21 to 0.93–0.98 times Valkey's. `TestOperationCosts` showed nothing, since its
master has no clients and no claims. A master narrowed the claim of every group that other nodes used, and its own writers then waited
for the directory to widen it. Counting only other nodes' reads gave 1.12–1.16. With 95% shared requests, claims still cost a tenth,
so b89cd8d limits the narrowings in a second. That change was not timed by itself.

## Cache misses and the order of writes

Two series of six runs of 8 rounds each. A figure is the mean throughput against the unchanged build, and up to 3% is noise.

| Variant | Throughput, % | Kept |
|---|---|---|
| Four buckets for each record | +5 | Up to 65,536 buckets in an index |
| No prefetching of the requester's locks; of messages; of keys | +1; +3; +1 | Locks are prefetched from 2,048 on |
| Short-lived records within the arena's first 4,096 cells | −1 | No |
| Clients written before peers | +3, and −1 in the second series | No |
| Clients written in every second iteration | −4, on 15% less client CPU | No |
| Polling without `sched_yield` | +2 | No |
| A poll after the write to each peer: the oldest output first; the largest first; after two peers | −3; −2; −4 | No |
| The first two rows, with [7% fewer instructions](engine-cost.md), against 54b51be | +8, and +5 in three later runs | Yes |

The wrong guess was that polling between writes would shorten each hop, and so let the same pipeline fill larger packets.
Prefetching was a third of the engine's time, and removing it only moved that time to the misses.

Prefetching also used to start at 1,024 groups. A scanner with 16,384 locks in 1,000 groups therefore spent a tenth of its daemon's time in
`FindLock`. It now starts at 8,192 cells. The scanners' throughput, which the scheduler limits, did not change measurably.

At the studio's rate on 16 daemons, 54b51be used 1.43 times the echo daemons' CPU time. The engine had under a fifth of the samples, and waking
other processes a quarter. The third packet of an unbatched lock and release is the `Release`, whose confirmation already waits for other traffic.

## Result

Three alternating runs of `benchmarks/peers/run.sh -warmup 400ms -duration 1s`, in millions of operations a second:

| | Exclusive | Zipf, 95% shared | Exclusive p99, ms |
|---|---|---|---|
| de51638 | 1.97–2.26 | 1.94–2.35 | 0.65–0.77 |
| a0055ae | 1.09–1.23 | 1.17–1.34 | 5.2–6.7 |
| 1344529 | 1.47–1.80 | 1.67–1.72 | 0.71–0.95 |
| Sharded Valkey | 1.36–1.50 | 1.44–1.64 | 0.60–0.68 |

With the sparse indexes, each run of the exclusive load:

| | The same command | Its p99, ms | Side by side, 10 rounds |
|---|---|---|---|
| de51638 | 2.28, 2.23, 1.84 | 0.80, 0.89, 1.19 | 2.04, 2.06, 2.30 |
| a0055ae | 1.49, 1.10, 1.33 | 4.9, 9.9, 6.1 | |
| 54b51be | | | 1.79, 1.75, 1.96 |
| Now | 1.71, 1.84, 1.41 | 0.98, 1.11, 1.00 | 1.90, 1.83, 2.07 |
| Sharded Valkey | 1.42, 1.40, 1.38 | 0.94, 0.61, 0.84 | 1.40, 1.47, 1.73 |

`lockcache` is only level with Valkey on a million Zipf names, since its caches start empty and each miss takes a goroutine and a request.

## Synchronous callers

| Polling for 100 µs before sleeping | Before | After | Kept |
|---|---|---|---|
| Python `Lock`, local master, µs | 367–396 | 244–311 | Yes |
| Its CPU time | 231–257 | 233–285 | |
| Python `Lock`, remote master | 466–602 | 491–560 | |
| Go | 67–77 | 73–75 | No: commit e30419b |
| Its CPU time | 38–45 | 57–60 | |

After a failed poll, Python's next 32 calls sleep at once, so a remote master costs about 3 µs of polling for each. The rest of
Python's profile is flat: 243 calls for a lock and its release.

An embedded lock and release went from 4.7–5.5 to 3.6–5.0 µs; de51638 takes 2.2–3.1. Its profile is flat too: 50% engine, 26% client,
17% daemon and 6% clock. Releasing ten million locks went from 5.4–7.6 s to 4.4–4.8 s.

## A hot resource

`BenchmarkHotResource`, three runs at 11 to 16% steal:

| | Million grants a second | Writer's p50, ms | With delegation |
|---|---|---|---|
| de51638 | 0.95–1.08 | 2.2–2.6 | |
| a0055ae | 0.42–0.53 | 4.2–5.2 | 1.40–1.91 million; 4.3–5.1 ms |
| 9aba82f | 0.95–1.16 | 1.6–2.1 | 1.95–2.26 million; 2.6–3.0 ms |
