# Where the time goes with shard backups

**Question for separate machines.** On one 32-core machine, shard backups raised the steady p99 by 32%, in short runs with many first uses. At the studio's
full size, is the p99 still at the echo floor, and does a rack's loss stay within 2%? 120 million locks do not fit the run's time on one machine. The smallest
cluster that answers this has 48 machines with 4 vCPUs, and two nodes on each.
