# Hot shots of files that do not group

Cohorts of single files were replaced by [fragments.md](fragments.md); the count by directory by [move-forecast.md](move-forecast.md).

## Problem

With opaque names none of 380 shot moves became local on 96 machines. A shot is 600 groups, each used 1.7 times in a
turn of 10 s. The count by parent directory moved a file only on its third request, when its turn was nearly over, and
spent the whole budget on that: on 96 virtual nodes, 380 moves a second for 7% local grants.

## What is possible

90% of a shot is 540 migrations, and each node's shot moves every 10 s: 54 a second for each node. The bound of 500
allows 9 nodes, and the 96 of the studio need 5,200 a second. Nor can a policy follow only the studio's shots and not
those that alternate, because their first moves look the same. I kept the bound. What remains is to follow as many shots
as it allows, about eight in 10 s, and to move a shot's files before they are used.

## Options

`TestExplore` ([migration-quota.md](migration-quota.md)), `studio`, 250,000 resources a node. The figure is the local part
of the shots' grants from 2 s after each move, in the last 10 s of 60 to 90.

| Design | 6 nodes | 8 nodes |
|---|---|---|
| Cohort of directory and last user; a scan of the arena finds its files | 66% | 58% |
| A ring of recently used files in place of the scan | 65% | 60% |
| Cohort of directory and first user, which travels with the file | 70% | 78% |
| The cooldown shrinks on a move that is no return, and grows faster only from the second return | 100% | 59% |
| A lead of 12 files, not 8 | 100% | 95% |
| The same with a lead of 5 | 100% | 38% |

- I took the scan's budget for the limit, and the ring gained nothing. I kept it: it is 128 kB against a pass over 7
  million cells for each move, and it leaves a large directory's unused files alone.
- The workload's directories each hold parts of two shots. With the last user as the key, the shot that had just arrived
  and the one about to leave were one cohort.
- A cooldown that only grew kept stragglers behind for good. That affected every name shape.
- At 8 nodes the shots need 480 of the 485 moves a second that the window allows, so every move of a sequence that is
  merely played back costs a shot its turn. Counting cold files toward a lead was worse for the same reason (47 to 59%
  against 55 to 66%).

## Result

`loftlock bench --nodes 8 --resources 1000000 --names opaque --warmup 35s --duration 30s`, seeds 1 to 3, on a quiet machine:

| | Moves that became 90% local | Median time | Hot shot p50 µs | p99 of all µs | p99.9 µs | Daemon cores |
|---|---|---|---|---|---|---|
| Remastering off | 0 of 48 | | 236 to 247 | 573 to 590 | 872 to 897 | 0.82 to 0.86 |
| Cohorts | 48 of 48 | 6.6, 3.2 and 2.6 s | 163 to 189 | 602 to 659 | 1,671 to 2,785 | 0.78 to 0.84 |

That misses both 2 s and half the median. The quota is full, so moves wait for permits, and the first use of each file
still asks its directory, which no placement avoids. The bursts of moves cost p99.9. On 96 virtual nodes after a fast
fill, 2% are local: each master has six of a shot's files and sees no lead. The policy then makes under 100 moves a second.

In `stale-reports` on 12 nodes p99 is 1.01 to 1.02 times that without remastering. On 96 virtual nodes the rate stays
under the bound but has not begun to fall after 70 s: 57,600 files at about four moves each take eight minutes.

## Inodes

All inode names have one parent, so the count by directory did nothing for them. Ten consecutive groups now form a
cohort. On 96 virtual nodes 98 to 100% of the grants are local from 2 s on, with or without that; I did not measure its
effect on the time to follow.
