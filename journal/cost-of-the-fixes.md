# What the fixes since 09267677 cost

09267677 and c977f3d7 ran alternately on an otherwise idle virtual machine with 32 cores. The figures are the median and the range of three runs. During the third run of c977f3d7
in the second series, the host withheld 32 s of CPU time, against 2 to 12 s in the others.

| | 09267677 | c977f3d7 |
|---|---|---|
| `bench --scenario studio --names mixed --nodes 16 --rate 0 --duration 8s --seed 77`, million operations a second | 3.91 (3.61–4.18) | 3.89 (3.65–4.15) |
| `BenchmarkLockUnlock`, µs | 70 (68–75) | 72 (71–75) |
| `BenchmarkLockUnlockPipelined`, ns | 593 (543–610) | 551 (532–600) |
| Second series: that `bench` with `--seed 78` | 3.86 (3.73–3.91) | 3.79 (3.31–3.90) |
| Its check of about 21 million grants, s | 3.6 (3.4–3.9) | 6.9 (6.4–7.2) |
| `BenchmarkLockAndUnlock/local/C`, µs | 35 (33–36) | 35 (33–47) |
| `BenchmarkLockAndUnlock/remote/C`, µs | 447 (447–449) | 470 (447–479) |
| `BenchmarkLockAndUnlock/path/Go`, µs | 905 (843–923) | 988 (857–1,376) |
| `BenchmarkLockAndUnlock/path/C`, µs | 1,046 (1,006–1,074) | 1,171 (982–1,441) |
| `BenchmarkLockAll/server/existing/2000`, ms | 59 (49–66) | 60 (59–73) |

Throughput is unchanged. A path lock's median is about 10% higher, probably for its further intention locks, but the ranges overlap.

The check takes almost twice as long on a history of this size. The probable cause is [its single reading through temporary files](bug-bench-misreports-overloads.md), which was made for far larger ones. It was not profiled.
