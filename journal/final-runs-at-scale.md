# The studio and the farm on separate machines

**Questions for separate machines.**

1. On one machine, 96 daemons compete for 32 cores, and the echo floor itself varies by a factor of ten between runs. At the studio's full size, is the p99 back at the floor without
   the backup's round trip, and do a heavy master's death and a rack's loss stay within their targets? The smallest cluster for 120 million locks has 48 machines with 4 vCPUs.
2. One machine cannot start 2,000 daemons. With shard backups and the credit pool, and with the workers 30 ms away, what happens when 40% or all of the workers are lost, when a
   rack is lost, and when one job starts on every node? The cluster of [the last such runs](time-breakdown-farm.md) had 234 machines with 4 vCPUs, and one of 90 was overloaded by its own network tunnel.
