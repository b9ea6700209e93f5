# The studio and the farm on separate machines

**Questions for separate machines.**

1. On one machine, 96 daemons compete for 32 cores, and the echo floor itself varies by a factor of ten between runs. At the studio's full size, is the p99 back at the floor without
   the backup's round trip, and do a heavy master's death and a rack's loss stay within their targets? The smallest cluster for 120 million locks has 48 machines with 4 vCPUs.
2. One machine cannot start 2,000 daemons. With shard backups and the credit pool, and with the workers 30 ms away, what happens when 40% or all of the workers are lost, when a
   rack is lost, and when one job starts on every node? The cluster of [the last such runs](time-breakdown-farm.md) had 234 machines with 4 vCPUs, and one of 90 was overloaded by its own network tunnel.

All runs had TLS, `lease` fencing and `--names mixed`. The network is a user-space tunnel on the machines' own vCPUs. **Their hosts took a mean of 10 to 20% of the time, and up to 65%
of single machines'**, against 4% in [the last run of the studio](time-breakdown-shard-backups.md). So compare times only with the floor of the same run.

## The studio

96 nodes on 48 machines, 120 million locks on 60 million resources, and 250,000 operations a second, at 4ab36533; `heavy-master` at 1950fb4a. Each run checked 124 million grants, and had no violation,
refusal or suspension. Times are milliseconds.

| p50; p99 | `studio`, seed 11 | Seed 13 | Seed 15 | `heavy-master` |
|---|---|---|---|---|
| Non-conflicting | 2.1; 41 | 2.2; 62 | 2.1; 36 | 2.2; 40 |
| Its echo floor | 2.2; 30 | 2.6; 62 | 2.7; 38 | 2.6; 35 |
| Ratio of the p99 | 1.37 | 0.99 | 0.94 | 1.15 |
| First use | 6.5; 64 | 7.8; 89 | 6.5; 51 | 7.4; 60 |
| Its echo floor | 5.3; 39 | 8.1; 80 | 7.4; 49 | 6.6; 47 |
| Conflicting | 16; 1,384 | 34; 4,362 | 16; 1,183 | 21; 2,550 |
| Writing an asset that every node holds | 42; 165 | 59; 176 | 39; 114 | 53; 7,818 |
| Worst node's non-conflicting p99 | 118 | 123 | 77 | 92 |

- **A first use is back at its floor:** 0.9 to 1.2 times at the median, against 1.7 with the backup's round trip. The floor runs after the traffic, and the hosts' other tenants change between the two, so the p99's ratio is uncertain by about a third.
- The conflicting p99 is over a second without any failure. A revocation waits for the slowest of 96 nodes, and I suppose that the writers of a hot asset then queue. I did not trace it.
- `heavy-master`: the fence came after 8.0 s, no request waited over 0.81 s after it, and all groups were rebuilt in 3.1 s. No node passed 21% of its cap. The delayed fractions were 0.73% and none;
  1,404 requests that had queued behind a conflicting one waited over 1.5 s.
- `rack-loss` of 24 servers delayed 0.17% by 1.5 s, and 8.0% by 42 ms. The p99 was 58 ms before it and 333 ms during it. The longest wait after the fence was 4.6 s.
- `job-launch` with delegation had a p50 of 0.42 ms and a p99 of 50 ms, and 84% of its reads were local.

Two runs of `heavy-master` are void. `bench` could not run it on several machines yet, and then my schedule missed that it has two phases of `--preload-time`.

## The farm

400 servers and 1,600 workers 30 ms away on 234 machines, at ad33a0c6, one run each. They held 40 million locks at 200,000 operations a second, which is 4% of the farm's rate. Each run checked over 42 million grants.
None had a refusal, two holders or a sequence number out of order. While the nodes took their locks, the machines were 29 to 38% idle, and during the traffic 58 to 80%.

| | 640 workers are lost | All 1,600 | A rack of 40 servers | `wide-job`, delegated |
|---|---|---|---|---|
| Join: half; 90%; last, s | 3.6; 7.3; 10.0 | 3.3; 6.4; 8.7 | 3.5; 7.3; 9.5 | 3.6; 8.1; 11.0 |
| Locks and connections, s | 24; 27; 28 | 24; 29; 30 | 25; 28; 29 | 38; 39; 44 |
| Fences, s | 7.7; 8.1; 8.4 | 9.4; 9.4; 9.5 | 8.1; 8.1; 10.6 | |
| Servers' p99 before; during, ms | 119; 78 | 62; 123 | 172 during | 42 |
| Workers' p99, ms | 163; 131 | 127 before | 279 during | 77 |
| Delayed by 42 ms; by 1.5 s | 17%; none | 4.5%; none | 25%; 0.05% | |
| Suspensions of healthy nodes | 4 | None | 16 | 1 |
| Healthy nodes declared dead | None | None | 5 | 5 |

- **A rack's loss no longer stops anyone for long.** Without backups its p99 was 3 s, and 1.4% waited over 1.5 s.
- The share over 42 ms says little here: a worker's round trip is 30 ms, and the steady p99 is over 100 ms.
- **Three starved machines lost nodes.** Their hosts took 55 to 60% of their time, and they were 6 to 9% idle. In `rack-loss` that was one machine with 16 workers. In `wide-job` it was five servers, while 720,000 connections opened.
  The coordinator declared them dead 29 and 35 s after the first requests, since they renewed their leases but could not exchange messages. **The checker counted 32,331 requests that broke the promise of resumption,** and the examples that it lists waited 30.1 s.
  I did not repeat the run, and this is in the known issues.
- `wide-job` misses its share of local reads, with 78% against 90% and the simulator's 93%; I did not find out why. A creation's p99 was 315 ms, and the longest publication took 346 ms.
- An idle worker had at most 29.3 MiB resident. The busiest server took 19 to 49% of a core, and the highest lock memory was 126 MB.

## The comparison with da295f6 on one machine

[performance.md](../docs/performance.md#one-machine) has the series of 583e71ef. Two earlier ones are not in it.

- The first ran da295f6's daemons through `--daemon-binary`, and the candidate's too. A cluster from `init` starts at the epoch limit and demotes nobody for 64 s, so every failure waited for its fence:
  `rack-loss` delayed 10 to 11% instead of 0.5%. Only its rows on workers are used, and only for the candidate.
- In the second, the host starved three of six runs. In the worst, da295f6's `studio` had a p50 of 2.2 s, 410 suspensions and 2,338 violations, whose kind was not recorded. The candidate's starved run had a p50 of 0.13 s and none.
