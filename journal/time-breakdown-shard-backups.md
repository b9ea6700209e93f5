# Where the time goes with shard backups

**Question for separate machines.** On one 32-core machine, shard backups raised the steady p99 by 32%, in short runs with many first uses. At the studio's
full size, is the p99 still at the echo floor, and does a rack's loss stay within 2%? 120 million locks do not fit the run's time on one machine. The smallest
cluster that answers this has 48 machines with 4 vCPUs, and two nodes on each.

## Method

One run each of `studio` with the default roles and of `rack-loss`, which freezes 24 of the 96 servers after 15 s. Both had TLS, `lease` fencing, `--names mixed`, 120 million
locks on 60 million resources, and 250,000 operations a second. [benchmarks.md](../docs/benchmarks.md#separate-machines) has the command. The checker found no violation in
125 and 126 million grants. No request was refused, no healthy node was suspended, and no node passed 14% of its cap.

Shares are of all vCPUs, sampled twice a second, and end where 90% had finished. *Computing* is the user time of daemons and clients, *sending* their system time, and *other* mostly
the network's user-space tunnel. No machine waited for its disk. The limits are those of [the run of da295f6](time-breakdown-studio.md), which had the same number of vCPUs.

| Phase | Half; 90%; last | Limit | Computing | Sending | Other | Steal | Idle, waiting for | Why the last was last |
|---|---|---|---|---|---|---|---|---|
| Start and join | 0.8; 1.0; 1.3 s | About 0.03 s | | | | | Not sampled | No tail |
| Take the locks, `studio` | 18.5; 30.3; 59.8 s | 7.9 s | 16% | 11% | 31% | 4% | 38%: answers | A slower machine: its host took 46% of its time |
| The same, `rack-loss` | 17.2; 27.7; 37.4 s | 7.9 s | 17% | 10% | 33% | 3% | 37%: answers | Not determined. Its machine was 24% idle, with 10% steal |
| Traffic | | | 7% | 7% | 18% | 4% | 63%: requests | The same slow machine had the worst p99, 128 ms |
| From the rack's freeze to its removal | 9.6; 9.6; 9.6 s | 6 s: `failure_timeout` | 10% | 8% | 20% | 6% | 55%: leases | No tail |
| From the removal until all groups are rebuilt | 5.3; 5.5; 5.8 s | Not counted | 14% | 8% | 25% | 6% | 47%: probably the rebuild's pacing | No tail |

| Requests of `studio` | p50 | p99 | Limit: the echo floor's p50; p99 | da295f6's p50; p99, in its own run |
|---|---|---|---|---|
| Non-conflicting | 1.70 ms | 26 ms; 14.9 ms on the median node | 1.80; 11.7 ms | 1.80; 13.0 ms |
| Local master | 0.29 ms | 6.8 ms | 0.22; 3.3 ms | 0.27; 5.6 ms |
| Remote master | 2.39 ms | 31 ms | 2.36; 13.5 ms | 2.36; 23 ms |
| First use, a tenth of all | 6.0 ms | 59 ms | 3.59; 16.5 ms | 3.46; 28 ms |

In `rack-loss`, 1.37% of the survivors' non-conflicting requests waited over 1.5 s, and 6.2% over 42 ms. Their p99 was 44 ms before the failure, at an echo floor of 24 ms, and 1.8 s during it.
No request waited longer than 1.2 s after the fence.

## What it says

- **A rack's loss is within its target at full size**, but the p99 during it is still 1.8 s.
- **The steady p99 has left the floor:** 2.2 times it, and 1.3 times on the median node, against a target of 1.1. One slow machine explains a part, and one run cannot say how much.
  The medians are clear, though. Only a first use has changed, from 1.0 to 1.7 times its floor.
- The machines mostly wait, so the next step is in the coordination: take the backup's hop out of a first use. [shard-backups.md](shard-backups.md) has a design.
