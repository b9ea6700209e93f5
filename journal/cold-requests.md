# The cost of a wake-up

## Problem

At the studio's rate nearly every message finds its daemon asleep. An operation then takes 40 to 60 µs of the daemons' processor time, against 1 to 2 µs
in a batch, and four of a request's six system calls were `epoll_pwait`. 0d8a3a3d used 5 to 13% more time there than da295f6. With one request
in flight for each client, the throughput was two thirds of sharded Valkey's.

## Method

The machine was a 32-vCPU AMD EPYC guest without performance counters, at a load average of 25 to 140 from other work. Consecutive runs differed twofold, so:

- **Simultaneous:** `bench --names mixed` for 5 to 8 s, with all variants at once on the same four cores. A figure is the daemons' time for
  an operation, for each seed. Two copies of one build differed by 1%.
- **Interleaved:** `benchmarks/peers` with 100,000 uniform names. All variants' clusters ran, and took turns for 150 ms. A figure is the median
  of the ratios to sharded Valkey in 20 or 25 rounds.

## Where the time went

Eight nodes with 1,250 operations a second each, at the same time. The figures are samples of `perf record -C`.

| | da295f6 | 0d8a3a3d |
|---|---|---|
| Sending to peers, with TLS | 2,454 | 3,042 |
| Sending to clients | 714 | 724 |
| Reading, without the handlers | 694 | 796 |
| Parking: the Go scheduler, three levels of epoll, and the context switch | 2,527 | 2,734 |
| The engine's handlers of messages, and of clients' requests | 1,804 | 1,959 |
| Garbage collection | 46 | 236 |
| Total | 10,125 | 11,606 |

The interrupts that wake the receivers are a seventh of the total, and no function of the daemon reaches 1%. Checking the engine's 35 tasks takes 1.3%, and
the clocks 1%. The growth since da295f6 is mostly packets: those of shard backups.

## Kept

| Change, by itself | Result |
|---|---|
| Blocking in `epoll_pwait` at high rates | Simultaneous, 4 nodes at 2,500 a second each: −9, −15, −9 and −6%; the median latency −9, −12, −8 and −5% |
| Its rate is a mean of 256 iterations, not 64, and starts at 1,250 a second, not 1,667; two fewer allocations in each renewal | 8 nodes at 1,250: −3, −2 and −4%. 4 nodes at 600: −2, −5 and −2% |
| Polling when the mean wait is below 50 µs | Three clients with one request in flight, in consecutive runs: 23, 20 and 16 thousand a second became 35, 33 and 21 |
| Blocking and polling together | Interleaved, one in flight, 4 server and 4 client cores: 1.12 times Valkey, where da295f6 has 0.64. With 128 in flight: 1.22, against 1.16 and da295f6's 1.20 |
| The pause after a slow `sched_yield` doubles, up to 1 s | Not timed alone. With both changes above, beside busy processes: 47 and 47 thousand a second against 44 and 47, and at equal priority 12 and 10 against 14 and 11 |

A request to a blocking loop takes three system calls. Below about 1,250 wake-ups a second the loop parks as before, since blocking keeps the runtime's monitor thread at 100
wake-ups a second. An idle member takes 0.23 to 0.28% of a core, and 0.23 to 0.33% in da295f6; the coordinator of eight takes 0.63 and 0.58%.

The first rate meter had the loop parked half of the time at 1,250 operations a second, because the pauses between bursts ended the blocking. The first mean wait was over 16
waits, so that one burst started the polling, which cost the studio 1 to 5%.

### Why blocking is safe this time

The first direct mode [starved lease renewal](lease-starvation.md): the thread that waited for the runtime's timers went on to run the loop, and nothing
replaced it. Its repair called `runtime.Gosched` every 4 ms, and the threads that this woke [took the whole gain](deletions.md). But one such call after
each parking is enough, since the thread that it starts stays in the runtime's poller. So the loop now calls it before it first blocks, and again every 50 ms, in case
that thread has since blocked in a goroutine's system call. The loop's own timer descriptor enforces the 50 ms. In between, `runtime.goyield` prevents preemption.

With `goyield` in place of that `Gosched`, the case `blocking` of `TestLoadAfterAnIdlePeriodStarvesNoTimerOrSocket` fails in 10 of 10 runs. With it, the lowest lease in
`TestVaryingLoadSuspendsNoNode` was about 4 s. 48 saturated nodes on four cores had no suspension, and did 279 thousand operations a second against da295f6's 266.
A process that has other work, such as one with an embedded node, never blocks.

## Not kept

| Variant | Result | Reason |
|---|---|---|
| The code in private huge pages | Simultaneous: +12 and +7% | The guess was that TLB misses make cold code slow. Presumably the daemons of one machine then share no cache lines of code; one daemon alone was not measured |
| The Go heap in huge pages | +2 and −2% | No gain, and 2 MB more |
| Reno for BBR | −2 and −3% with parking; −2, +2, +2 and −1% with blocking. Interleaved: 1.13 against 1.12 | Within the noise |
| Leaving TCP's quick-acknowledgement mode at each write after a pause | 16 nodes: −2 and −1% | A third of the segments only acknowledge, and this removed at most a sixth of those. They take 1 to 3% of the time |
| A `sched_yield` after every 30th poll, not after each | Interleaved: 1.07 against 1.12; with two daemons on a core 0.66 against 0.82 | Slower |
| No second batch before the writes | Interleaved: 1.08 against 1.12 | No gain |
| Polling without a yield on busy cores, at nice −15 | Interleaved: 0.78 against 0.54, which da295f6 has too | It takes whole cores from the renders, and still misses the target |

## Result

af5013e4, which also has the shorter first use of shard backups. Eight nodes for 15 s, simultaneously with da295f6, took 1.00, 1.02 and 1.00 times its
processor time for an operation at 1,250 a second each, and 0.97, 0.93 and 0.97 at 2,600. Four nodes at 600 a second each still took 1.02 to 1.05 times as much.

`benchmarks/peers` with a million uniform names, 4 server and 4 client cores, and `-warmup 400ms -duration 1s`, in thousands of operations a second.
All processes had nice −15, and *busy* adds a computing process at nice 0 for each core.

| | Loftlock | Sharded Valkey | Target |
|---|---|---|---|
| One in flight | 89, 81, 87 | 81, 78, 72 | 1 ×: met |
| The same with da295f6 | 46, 56, 50 | 66, 85, 71 | |
| One in flight, busy | 35, 44, 45 | 78, 86, 79 | Missed |
| 128 in flight | 2,519, 2,366, 2,282 | 1,663, 2,049, 2,153 | 2 ×: missed |
| 128 in flight, busy | 1,355, 1,235, 1,381 | 1,068, 759, 934 | Missed |

An earlier series of b1a82e86, at a load average above 100, had 29, 56 and 70 against 37, 60 and 80 in the first row.

With `AllowDelegation`, exclusive requests that follow a shared load on the same names are slower than in da295f6: 2,041, 1,103 and 731 in three rounds, against 2,623, 2,216
and 1,908. 0d8a3a3d has the same decline. Its profile shows recalls and the lookups of delegated files, so the likely cause is that [each resource is now recalled by itself](delegation-of-resources.md).

## What remains

With one request in flight, a remote master needs four messages and Valkey two. Loftlock is ahead only because its daemons poll, on 3.9 cores against Valkey's 1.3,
and on busy cores they do not. With 128 in flight the profile is as flat as [before](kernel-time.md): 39% kernel, and then two cache misses with 4 and 3%. Twice Valkey's rate would need 40%
less of everything.
