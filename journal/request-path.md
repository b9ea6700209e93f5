# The request path at saturation and at studio load

**Problem.** Saturated, a daemon took 2.2 µs for an operation, 1.2 times sharded Valkey's rate. At studio load it used
1.3 to 1.4 times the echo daemon's CPU. An embedded operation took 1 to 1.7 µs.

## Method

The machines are 32-vCPU AMD EPYC KVM guests without performance counters. Single runs differ by 10% on a quiet one and
twofold on a shared one, so there are four kinds of figures:

| Name | Method |
|---|---|
| Quiet | `benchmarks/peers`, uniform names, variants alternating on an otherwise idle machine; median of 6 or 18 trials |
| Paired | The same on the shared machine, in 25 or 40 rounds of 140 ms; median of the rounds' ratios |
| Simultaneous | `bench` with 4 nodes at 6,000 operations a second, all variants at once on the same cores. It resolves about 3% |
| Instructions | Cachegrind's count for one lock and its release in `BenchmarkLockUnlock`: local and unbatched, or remote in batches of 64 |

## Where the time went

The first guess, from the warm benchmark's 0.6 µs, was that the kernel and the codec were the cost. A pointer chase showed
that these guests have no usable third-level cache: 9 ns over 512 KiB, and 200 ns from 2 to 4 MiB on. The benchmark's
15,000 groups take about 4 MiB in each daemon, so the six largest functions of the profile were cache misses, a quarter of
the busy time. The kernel had 37%, at about 6 µs for a system call, 7 operations for each call, and 23 to 31 messages for
each TCP segment.

## Kept

| Change | Thousand operations a second, quiet | Per CPU-second | Other figures, by itself |
|---|---|---|---|
| Before | 1,745 | 452 | |
| Prefetch instructions, batches of 64, and the locks of answers and releases too | 1,789 | 465 | |
| A group's record, key and role in adjacent cells | 1,934 | 501 | |
| Straight-line codec | | | Remote instructions 8,661 to 7,975 |
| Key comparison by words, lookups without closures, shorter `Link.Append` | 2,075 | 543 | 7,975 to 7,536 |
| No background checks without a task, and no copy of the reader for each batch | | | Local instructions about 8,950 to 8,230 |
| Local messages without encoding | | | Local instructions 8,559 to 7,530 |
| A repeated request is found through its resource | | | `FindLock` was 6% of the user time at studio load. Simultaneous: −2 to +4% |
| Prefetch from 4 items on, not from 2 | | | Simultaneous CPU −1 to −2% |
| Prefetch of a sweep slice | | | A slice of 64 buckets: median 26 to 10 µs, 90th percentile 99 to 42 µs |

The two codec rows were timed together. Two changes to the benchmark apply to the peers too. Prefetching the names in the
load generator gave Loftlock 2,075 against 2,002 thousand. Pinning each server to a CPU gave 2,050 against 2,005.

## Not kept

| Option | Result |
|---|---|
| Read again before writing, up to 3 rounds | Quiet: −3% and −7% throughput, +5% and −1% per CPU-second |
| Write the oldest output first, and stop for new input unless it is 100 µs old (commit b959764) | Quiet: −4% and −8% throughput, +8% and +2% per CPU-second, median latency +6% and +11%. The p99 was 857 against 1,215 µs in 6 trials, and 1,096 against 1,019 in 18 |
| Client reads of 32 KiB | −4% at depth 128 and +2% at 1,024, both within the noise |
| Huge pages from the arena's first byte | Quiet −1%, paired +2%. It would cost an idle daemon 2 MiB |
| Non-temporal prefetches; prefetching the free list | Paired −2% and +1% |
| Prefetching the engine's 150 or 400 hottest lines of code at each wake-up | Simultaneous CPU −2 to +6%. So the cold start is not only instruction cache misses, or those are not cheaper in bulk |
| Profile-guided optimization | 9% fewer instructions. Quiet +2%; paired +7%, +1% and +3%; nothing at studio load. It still does not pay for a stale profile and a second compilation of the standard library |

Batches cannot grow much, which was the wrong guess behind the first two rows. The pipeline holds 1,024 operations, and
over half of them are already inside an iteration of some daemon. Output that waits for a larger write leaves another
daemon idle.

Three options were rejected from the profile, without a prototype. io_uring saves the entry into the kernel, under 2% of
the samples; the rest is TCP and the interrupt that wakes the receiver. A shared-memory ring keeps that interrupt, and the
client's socket is 11% of the samples with it. Releases that wait for other traffic would save up to 27% of the sends at
studio load, but on 96 nodes the next message to the same master is far away, and a waiter would wait for it.

## The bound of this path

A temporary driver ran the echo daemons in the same benchmark, with three quarters of the messages through a peer and
without names. They have no lock logic, so no engine can do better on these sockets.

| Quiet, median of 3 | Thousand operations a second | Per CPU-second | p50 and p99 at 250,000 a second, µs |
|---|---|---|---|
| Loftlock | 2,075 | 537 | 322, 894 |
| Echo daemons | 4,233 | 1,202 | 266, 750 |
| Valkey, 4 shards | 1,506 | 386 | 184, 610 |

So the path without any lock logic reaches 2.8 times the best peer, not 5, and 1.7 times one Valkey's 700 thousand per
CPU-second, not 2. Its p99 is above sharded Valkey's, whose requests make half as many hops. Those goals, and half of
the best peer's p99, need another path: fewer processes for each request, or spinning. Up to twice the present rate is left for the engine.

## Result

`benchmarks/peers/run.sh` with trials of 1.2 s, uniform names, alternating on the quiet machine. The later commit also has
the record layer of [peer-connections.md](peer-connections.md).

| | d47ca21 | 1b02267 |
|---|---|---|
| Thousand operations a second | 1,737, 1,868, 1,607 | 2,154, 2,309, 2,118 |
| Per CPU-second | 456, 478, 415 | 559, 593, 547 |
| p99 at 250,000 a second, µs | 1,289, 1,035, 1,582 | 878, 784, 854 |
| p99.9, µs | 2,906, 2,884, 3,684 | 3,559, 3,916, 3,541 |

The p99.9 did not improve and may be worse. A pinned daemon's other threads share its core, but that was not traced.

## The tail at 250,000 operations a second

A trace of the iterations above 300 µs with under 40 operations found 434 ms in `Engine.Run`, against 164 ms in writes and
146 ms in reads. Housekeeping takes 26 µs, and a sweep slice, which had 256 buckets then, now has 64 and is prefetched.
In a later trace of 3,028 slices only one took over 200 µs: 1.4 ms, on two threads, while it allocated names for the
ranking of hot groups. That suggests the start of a garbage collection, so the ranking no longer allocates. A scheduler trace showed daemons waiting up to 5 ms behind each other on one core, which pinning removes,
and wake-ups of an idle vCPU that took the host up to 4 ms. The p99 is now 2.7 times the median, as it is for the echo daemons.

## Studio load

None of this changed the ratio to the echo floor measurably. A daemon makes about 10% more sends than the floor did. By
type, 6% of its sends to peers are tickets' acknowledgements, blocking notifications and grants from the queue, 3% are
confirmations of down-conversions, and 4% belong to migrations. The floor is defined at the same message rate, so it now
replays tickets and blocking notifications: 7,150 sends a second instead of 6,940, against the daemons' 7,650.

The rest is user time in a flat profile, at about one cache miss for each function. The load process adds to the latency as
well: generating, recording and encoding a request takes about 9 µs after its scheduled time, against 2.5 µs for an echo.

## Forwarding against redirecting

Commit 3d07558 makes the directory name the master instead of forwarding. `bench` with 8 nodes at 8,000 operations a
second, both at once on the same busy cores, three seeds:

| | Forward | Redirect |
|---|---|---|
| Median first use, µs | 1,056, 925, 1,048 | 1,138, 958, 1,122 |
| Median remote acquire, µs | 909, 782, 905 | 897, 778, 901 |

First uses include new groups and those whose directory is their master, which neither variant redirects. The first
prototype never finished its preload. The likely cause is a redirected request that overtakes the group's creation: the
requester then supersedes a generation that is still current. Forwarding has no such race, and stays.

## Sharding a hot master

A second daemon is an upper bound for a second shard, since it needs no hand-off. With 6 nodes on 6 cores, remastering off
and every group forced onto one, two or all nodes, the cluster did 1,147, 1,611 and 1,921 thousand operations a second
(median of 5, shared machine). So a second shard gains at most about 40%, and only above a million operations a second on one
master. That is four times the whole studio's load, and the policy moves groups away from a loaded master. Not built.
