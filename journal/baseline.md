# Baseline

`v0.1.0` is commit b575e8e. The parts were built side by side, so it already has most of the later work: the demo ran
much earlier, but the lint, module and simulation checks were failing until shortly before it. `.ci/run` at this commit still
fails one Python formatting check, and its mount tests fail now and then from a bug that is described in mount.md.

Three alternating runs each on an idle 32-vCPU machine. No run had a violation or a refusal.

`loftlock bench --scenario studio --nodes 16 --resources 1000000 --rate 40000 --duration 14s`

| | v0.1.0 | 9b2875d |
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

| | v0.1.0 | 9b2875d |
|---|---|---|
| Service back after the fence, s | 0.99, 0.87, 0.91 | 0.79, 0.76, 0.71 |
| Other groups' p99 during the recovery, ms | 5.7, 7.4, 5.3 | 5.8, 6.2, 5.2 |
| p99.9 of all acquires, ms | 67, 9, 99 | 160, 304, 28 |

The wider placement window shortens the recovery, but a group that somebody asks for can no longer pass those already
assigned. That is the likely cause of the higher p99.9; I did not confirm it.
