# Takeover, combining and restarts at full size

The question was whether [takeover](takeover.md), [combining](combining.md) and [replay](replay.md) work at the studio's size, and what they cost
beside the released a0055ae. All runs on 96 machines used one set of [virtual machines](separate-machines.md), with fresh daemons, `lease`
fencing, `--names mixed`, 60 million resources and seed 1. a0055ae's daemons served e0c4fa2's load processes.
[performance.md](earlier-figures.md#on-separate-machines) has the commands.

No history had a violation, no request was refused, and no healthy node was suspended or demoted. Most merges ran with the checker's
`maxStateBytes` raised to 12 GiB, which changes only the number of passes and halved their time.

## Every run on 96 machines

The number is the order of the runs. Latencies are non-conflicting acquires in milliseconds, and for `stalls` those of running nodes.

| | Load | Daemon | p50 / p99 / p99.9 | Echo p99 | Worst node's p99 | Conflicting p99 | Revocation p99 | Late frames | Local shots | Cores |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Freeze, ancestors | e0c4fa2 | 3.4 / 39 / 58 | | 70 | 5,167 | 4,933 | 0.29% | 103 of 238 | 14.3 |
| 2 | | a0055ae | 6.6 / 63 / 124 | | 101 | 4,933 | 4,832 | 1.9% | 176 of 238 | 13.4 |
| 13 | The same, delegated | d14ff8a | 0.57 / 7.4 / 17 | | 16 | 5,235 | 5,268 | 0.06% | 117 of 238 | 10.4 |
| 15 | | a0055ae | 0.54 / 8.3 / 22 | | 80 | 4,765 | 4,798 | 0.94% | 167 of 238 | 10.6 |
| 12 | Kill | d14ff8a | 1.8 / 14.5 / 38 | 11.4 | 54 | 5,369 | 5,469 | 0.19% | 225 of 238 | 15.7 |
| 14 | | a0055ae | 1.6 / 11.9 / 3,288 | | 814 | 5,100 | 5,100 | 1.1% | 231 of 238 | 16.5 |
| 9 | `stalls` | 1344529 | 1.8 / 21 / 1,980 | | 2,751 | 6,912 | 7,013 | 1.0% | 218 of 238 | 16.6 |
| 10 | | a0055ae | 1.4 / 41 / 4,631 | | 3,490 | 6,577 | 7,013 | 1.8% | 234 of 238 | 16.1 |
| 3 | `job-launch` | e0c4fa2 | 6.7 / 48 / 65 | | 69 | 143 | 26 | 0.18% | 18 of 143 | 9.0 |
| 5 | | a0055ae | 10.5 / 70 / 103 | | 107 | 207 | 35 | 0.64% | 26 of 144 | 9.4 |
| 4 | The same, delegated | e0c4fa2 | 0.21 / 18 / 39 | | 26 | 58 | 31 | 0.00% | 20 of 143 | 7.4 |
| 6 | | a0055ae | 0.25 / 91 / 156 | | 119 | 271 | 35 | 0.35% | 16 of 144 | 7.7 |
| 7 | `studio` | 1344529 | 1.51 / 8.0 / 14 | 7.4 | 15 | 22 | 31 | 0 | 221 of 240 | 13.8 |
| 18 | | dc9352b | 1.58 / 15.1 / 66 | 14.0 | 144 | 927 | 137 | 0.29% | 216 of 238 | 14.5 |
| 20 | | dc9352b | 1.77 / 10.1 / 17 | 9.7 | 18 | 26 | 35 | 0.00% | 224 of 238 | 14.9 |
| 16 | | a0055ae | 1.44 / 9.6 / 18 | 11.9 | 29 | 32 | 39 | 0.01% | 233 of 240 | 15.7 |
| 8 | `demotion = false` | 1344529 | 1.52 / 7.2 / 12 | | 12 | 19 | 22 | 0 | 228 of 240 | 14.1 |
| 19 | | dc9352b | 1.65 / 9.8 / 18 | | 21 | 28 | 33 | 0.01% | 219 of 238 | 14.6 |
| 11 | Two restarts | 1344529 | 1.7 / 16 / 6,241 | | 11,543 | 11,073 | 11,878 | 0.62% | 223 of 240 | 16.3 |
| 17 | | dc9352b | 1.6 / 10 / 3,674 | | 6,208 | 5,839 | 6,443 | 0.34% | 222 of 240 | 16.0 |

- In run 10 my script's timeout ended one load process during its audit, which the report counts as an unplanned failure.
- From run 12 on, 500 more machines were on the same tunnel network. They were starting during run 12, whose floor is half as high again
  as run 7's. So runs 12 and 14 are no fair pair for the steady p99.
- Run 18 lacks one history, because that machine was lost afterwards. Its traffic overlapped that of the 500 machines, and its floor had a long
  tail too. I did not confirm that this explains its conflicting p99.
- Runs 19 and 20 used the remaining 95 machines.
- Demotion changed the daemons' CPU time by −1.6% (runs 7 and 8) and +2.0% (20 and 19), and the p99 by +11% and +3%. The floor itself varied from 7.4 to
  14 ms between runs, so two pairs cannot resolve a few percent of p99.
- The daemons used 1.48 to 1.53 times the echo daemons' CPU time in `studio`, and a0055ae 1.62 times.

## Delays by a silent node

| | Run | Delayed over 0.2 s without a conflict | Over 1.5 s | Longest of those after the fence, s | Rebuilt, s | Other groups' p99 before; during, ms |
|---|---|---|---|---|---|---|
| Freeze, ancestors | 1 | 440 | 213 | 0.08 | 3.3 | 31; 27 |
| a0055ae | 2 | 6,148 | 4,347 | 1.8 | 2.2 | 36; 40 |
| The same, delegated | 13 | 464 | 263 | 0.11 | 3.3 | 5.0; 4.1 |
| a0055ae | 15 | 5,297 | 3,240 | 2.6 | 2.7 | 5.3; 5.4 |
| Kill | 12 | 2,512 | 1,661 | 0.58 | 3.0 | 17; 24 |
| a0055ae | 14 | 24,551 | 17,015 | 3.3 | 3.3 | 12; 24 |
| `stalls` | 9 | 24,379 | 10,849 | 2.9 | 3.0 | |
| a0055ae | 10 | 64,943 | 27,314 | 3.1 | 2.9 | |

- The long waits are 3.5% of what a0055ae delays for the freeze, 5.0% with delegation, 6.8% for the kill and 17% for `stalls`. Most stand behind a request that does conflict.
- In run 1 the demotion came 0.76 s after the freeze. No run had a slow or failing fence.
- Both `stalls` runs had the same 13 pauses. Seven led to a demotion. One of 2.7 s did not, and it fell into the dead node's rebuild.
- With locks on ancestors, fewer shots follow their user than in a0055ae, which makes three times as many migrations. I did not look for the cause.

## Restarts

In run 11, the successors were ready 0.4 s after SIGKILL and 0.2 s after SIGTERM, and no lock was lost. But the replays took 10.8 s for 760,843 locks and
4.0 s for 869,180. The first machine was also the slowest of run 12. In run 17 they took 6.2 and 5.5 s. More than 1% of all first uses waited
for seconds in both runs, which is more than the two restarted nodes make, so other nodes wait for a replay too.

## 500 machines

The daemons were d14ff8a, with 312.5 million resources and 625 million held locks.

| Run | Outcome |
|---|---|
| `job-launch`, `mixed`, 20 s | 644 million grants without a violation, refusal or demotion. Non-conflicting 19 / 667 / 1,258 ms; conflicting p50 3.6 s; publications p50 0.22 s and p99 4.2 s. `status` counted 9 deadlocks, which I did not examine. The busiest daemon used 0.28 core on average. [The earlier run](separate-machines.md#500-machines-at-full-load), with 69,320 refusals, allowed delegation, and this one did not |
| `heavy-master`, `mixed` | No result. Pinning the groups took longer than the 200 s that I had allowed together with the preload |
| `heavy-master`, `frames`, 27 s, SIGSTOP | 646 million grants without a violation or refusal, and only the frozen node was demoted. Non-conflicting 1.5 / 55 / 232 ms; other groups' p99 53 ms before and 144 ms during the recovery. Of 3.3 million requests meanwhile, 13,546 waited over 1.5 s without a conflict, 12,644 of them behind one. The longest wait after the fence was 2.1 s, and the rebuild took 3.7 s |
