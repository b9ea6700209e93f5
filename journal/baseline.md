# Baseline

The baseline is commit b575e8e. The parts were built side by side, so it already has most of the later work: the demo ran
much earlier, but the lint, module and simulation checks were failing until shortly before it. `.ci/run` at this commit still
fails one Python formatting check, and its mount tests fail now and then from a bug that is described in mount.md.

Three alternating runs each on an idle 32-vCPU machine. No run had a violation or a refusal.

`loftlock bench --scenario studio --nodes 16 --resources 1000000 --rate 40000 --duration 14s`

| | b575e8e | 9b2875d |
|---|---|---|
| Operations a second | 39,700, 39,840, 39,860 | 39,940, 39,850, 40,010 |
| Acquire p50, µs | 238, 236, 248 | 210, 217, 200 |
| Acquire p99, µs | 700, 692, 721 | 631, 655, 598 |
| Echo floor p99, µs | 684, 741, 696 | 477, 518, 461 |
| Daemon cores | 1.71, 1.70, 1.78 | 1.51, 1.56, 1.45 |
| Echo cores | 1.56, 1.72, 1.63 | 1.09, 1.18, 1.06 |

The product got 10% faster and the floor 31%, because the change that keeps a daemon's reads from waking its client went
into the echo client as well. So the ratio to the floor got worse, from 1.02 to 1.30. The later floor is the honest one.

`loftlock bench --scenario heavy-master --nodes 16 --resources 10000000 --rate 40000 --duration 9s`

| | b575e8e | 9b2875d |
|---|---|---|
| Service back after the fence, s | 0.99, 0.87, 0.91 | 0.79, 0.76, 0.71 |
| Other groups' p99 during the recovery, ms | 5.7, 7.4, 5.3 | 5.8, 6.2, 5.2 |
| p99.9 of all acquires, ms | 67, 9, 99 | 160, 304, 28 |

The wider placement window shortens the recovery, but a group that somebody asks for can no longer pass those already
assigned. That is the likely cause of the higher p99.9; I did not confirm it.

A later alternating comparison on the first command, three runs each, gave p50 238–251 and p99 688–745 µs for b575e8e, and
194–209 and 569–618 µs for the version before 5711dc1.

## Every run behind the one-machine figures

Three series, each on a new 32-vCPU virtual machine that ran nothing else: **A** at 5711dc1, **B** at b28159c (peer protocol 3)
with fa0b755's change to the peer benchmark, and **C** at fa0b755. The commands are in [performance.md](../docs/performance.md),
which uses B and C. No run had a violation or an unplanned failure, and only `overload` had refusals. Lists are in the order of
the runs, and times are µs unless stated. Steal is the vCPUs' wait for the host over the CPU time, for a group of consecutive runs.

An idle guest is not a quiet host. Steal ranged from 0 to 55%, and the echo floor, which has no lock logic, moved with it. C's
median saturated throughput is up to 30% below A's. The floor is slower in C as well, so I attribute that to the host, but the two commits did
not alternate, and a regression is not excluded.

### Full size

| | A, 300 s | B, 300 s | C, 60 s |
|---|---|---|---|
| Steal | 10% | 11% | 9% |
| Operations a second | 248,309 | 248,270 | 247,989 |
| Checked grants, millions | 157.9 | 157.9 | 127.8 |
| Preload, s | 30.5 | 25.4 | 26.2 |
| Acquire p50 / p99 / p99.9 | 412 / 3015 / 7963 | 469 / 3293 / 9503 | 451 / 3260 / 13631 |
| Echo floor | 255 / 684 / 1098 | 401 / 1860 / 3785 | 442 / 2900 / 5538 |
| The load processes' own delay | 83 / 1204 / 3260 | 96 / 1286 / 3736 | 92 / 1204 / 3244 |
| Release to next grant | 401 / 3834 / 24904 | 449 / 3981 / 21496 | 432 / 6685 / 21758 |
| Revoking all readers | 5112 / 17433 / 60555 | 5898 / 20709 / 40108 | 5538 / 17302 / 54526 |
| Service back after the fence, s | 1.63 | 1.33 | 1.01 |
| Other groups' p99 before; during the recovery | 3277; 39584 | 3293; 46399 | 2343; 32113 |
| Mastery at the start; after the recovery; at the end | 5.44; 1.14; 1.18 | 5.45; 1.13; 1.17 | 5.44; 1.10; 1.11 |
| Most migrations a second | 352 | 355 | 341 |
| Cores of daemons; echo daemons | 11.9; 8.43 | 12.8; 11.0 | 12.8; 10.7 |
| Idle daemon, MB | 21.4 | 22.7 | 21.9 |

The p99 hardly varies, but the floor varies by a factor of four, so the ratios 4.4, 1.8 and 1.1 mostly describe the host during the floor's 30 s.

### Growth

Steal in A was 0.5, 1.9 and 1.6% at rate and 1.0, 0.1 and 0.1% saturated. In C it was 4, 12 and 4%.

| Nodes | Series | p99 | Floor's p99 | Daemon cores | Echo cores | Saturated, thousands |
|---|---|---|---|---|---|---|
| 3 | A | 334, 362, 358 | 264, 317, 291 | 0.160, 0.176, 0.175 | 0.120, 0.137, 0.131 | 2267, 2588, 2203 |
| 12 | A | 438, 498, 471 | 350, 399, 385 | 0.849, 0.939, 0.891 | 0.656, 0.723, 0.700 | 4540, 4627, 4516 |
| 48 | A | 672, 778, 745 | 524, 586, 582 | 4.49, 4.92, 4.79 | 3.47, 3.79, 3.74 | 4776, 5215, 5101 |
| 96 | A | 2867, 1802, 1638 | 1171, 803, 840 | 11.7, 11.9, 11.5 | 8.67, 8.58, 8.61 | 3869, 4093, 3963 |
| 3 | C | 383, 508, 444 | 348, 473, 365 | 0.181, 0.222, 0.199 | 0.151, 0.196, 0.151 | 2111, 1746, 2170 |
| 12 | C | 553, 684, 610 | 426, 561, 481 | 1.03, 1.18, 1.12 | 0.777, 0.961, 0.852 | 4328, 3224, 3383 |
| 48 | C | 811, 954, 803 | 623, 758, 647 | 5.06, 5.64, 5.11 | 4.00, 4.44, 4.18 | 4590, 3552, 3580 |
| 96 | C | 2327, 3916, 5800 | 1638, 3211, 15008 | 12.1, 12.4, 13.0 | 9.60, 10.7, 10.2 | 3553, 2808, 2636 |

### Latency against load

Steal was 4.0, 0.1 and 0.3% in A, 1.1% in B (0.2% without remastering), and 0.5, 1.1 and 55% in C.

| Rate | Series | p50 | p99 | Floor's p50 | Floor's p99 |
|---|---|---|---|---|---|
| 10,000 | A | 146, 143, 164 | 420, 403, 459 | 126, 120, 137 | 356, 346, 387 |
| 40,000 | A | 193, 170, 180 | 651, 496, 557 | 160, 136, 145 | 469, 391, 434 |
| 120,000 | A | 261, 248, 253 | 766, 713, 758 | 215, 201, 212 | 614, 565, 586 |
| 250,000 | A | 279, 253, 259 | 1073, 762, 782 | 251, 229, 240 | 745, 602, 643 |
| 400,000 | A | 330, 226, 238 | 2654, 729, 836 | 317, 203, 209 | 2572, 557, 573 |
| 40,000, busy loops | A | 202, 165, 184 | 5734, 5341, 5571 | 173, 152, 161 | 5472, 5079, 5341 |
| 40,000, 14 s | B | 227, 228, 219 | 680, 688, 659 | 194, 176, 182 | 553, 520, 520 |
| The same without remastering | B | 291, 307, 330 | 684, 725, 758 | | |
| 10,000 | C | 171, 230, 202 | 483, 672, 614 | 152, 176, 177 | 406, 522, 537 |
| 40,000 | C | 200, 210, 481 | 586, 635, 6062 | 161, 167, 594 | 457, 487, 7045 |
| 120,000 | C | 268, 289, 2228 | 750, 840, 15663 | 219, 234, 2441 | 594, 651, 17433 |
| 250,000 | C | 264, 266, 2900 | 786, 815, 22020 | 246, 242, 2015 | 623, 631, 13566 |
| 400,000 | C | 240, 250, 1409 | 909, 1065, 9437 | 215, 223, 1057 | 631, 795, 7274 |
| 40,000, busy loops | C | 176, 213, 224 | 5669, 5931, 26214 | 159, 176, 260 | 5112, 5374, 61604 |

In B's 14 s runs the hot shot's p50 was 157, 158 and 151, against 283, 297 and 319 without remastering. That is 0.53 times, which misses
the goal of one half; one earlier pair of runs had given 0.43. Release to next grant had a p99 of 688, 1057 and 635. The daemons used 1.57, 1.56 and 1.53
cores, and the echo daemons 1.26, 1.17 and 1.21.

### Recovery at 16 nodes

The two commits alternated on C's machine. Steal was 4% for `frames` and 17% for `opaque`, whose first run took almost twice as long as most others.

| Names | Commit | Service back, s | Other groups' p99 before | During the recovery |
|---|---|---|---|---|
| `frames` | 5711dc1 | 0.596, 0.688, 0.570 | 561, 750, 836 | 1638, 1720, 1622 |
| `frames` | fa0b755 | 0.476, 0.593, 0.563 | 561, 733, 786 | 1843, 1991, 2474 |
| `opaque` | 5711dc1 | 3.21, 1.97, 2.09 | 3080, 549, 676 | 10093, 3391, 3588 |
| `opaque` | fa0b755 | 2.20, 2.39, 2.21 | 582, 643, 618 | 2621, 2769, 2490 |
| `frames`, frozen | fa0b755 | 0.549, and 6.03 from the failure | 750 | 2785 |

### Other runs

| Run | Series | Result |
|---|---|---|
| `footprint`, resident bytes | B | `frames` 79.6 (79.9 in A), `inodes` 78.7, `opaque` 292, and 314 at 75,000 a node; `studio` 140 |
| `overload` | B | 104,097 refusals in all; peak 92.2% of a cap |
| `stale-reports`, `frames`, with and without remastering | B | p50 193 and 291; p99 561 and 676; 1.07 and 1.59 daemon cores |
| The same with `opaque` | B | p50 283 and 322; p99 733 and 737; 472 migrations a second, and 142 at the end |
| `opaque`, seeds 2 and 3 | C | p99 578 and 655; 467 and 473 migrations a second, and 16.5 and 82.7 at the end |

The runs of `migration-race` (B), leveling and joins (C) were single, and the clients' benchmarks ran once each in B, with steal
below 0.3%. Their pages have the results.

### Peers

Series B, steal 0.1%. PostgreSQL had no figure per CPU-second because this kernel has no `/proc/PID/task/TID/children`, so its
backends were not found. For the same reason the earlier runs had not pinned Loftlock's daemons.

| Names | System | Thousand operations a second | Per server CPU-second | Open-loop p99 |
|---|---|---|---|---|
| Uniform | Loftlock | 2168, 1907, 1994 | 573, 506, 531 | 751, 918, 1111 |
| Uniform | Valkey, 4 shards | 1936, 1377, 1403 | 505, 362, 365 | 669, 805, 728 |
| Uniform | Valkey | 699, 661, 640 | 718, 679, 657 | 907, 1013, 1475 |
| Uniform | PostgreSQL | 986, 843, 907 | 271, 233, 254 | 6283, 2634, 1071 |
| Uniform | etcd, open loop at 7,000 | 10, 10, 10 | 3, 3, 3 | 10658, 62915, 20627 |
| Zipf | Loftlock | 1868, 1764, 1608 | 497, 465, 439 | 835, 730, 840 |
| Zipf | Valkey, 4 shards | 1242, 1109, 1183 | 327, 292, 312 | 728, 680, 672 |
| Zipf | Valkey | 591, 576, 569 | 608, 592, 582 | 950, 1011, 1092 |
| Zipf | PostgreSQL | 786, 1060, 715 | 220, 285, 198 | 1469, 1963, 1343 |
| Zipf | etcd, open loop at 6,000 | 7, 7, 8 | 2, 2, 2 | 6373, 12231, 16253 |

### No regression from peer protocol 3

Series C's saturated throughput was up to 30% below series A's, and `run` took 13 ms against an earlier 10. The commits had not
alternated. They did here, five times each on one machine, with 0.2 to 4% steal:

| | 5711dc1 | ac5d8d2 |
|---|---|---|
| `bench --nodes 12 --rate 0 --duration 6s`, million operations a second | 4.21, 3.99, 4.33, 4.39, 4.37 | 4.26, 4.07, 4.32, 4.34, 4.35 |
| `run x -- true`, mean of 200, ms | 11.3, 11.8, 11.5, 10.7, 10.4 | 11.1, 11.1, 11.0, 10.7, 10.5 |
