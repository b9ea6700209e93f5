# Measuring the loss of racks and workers

The benchmark had one load process for each node, one failure at a time, and an analysis that visited every failure for every request. A farm
has 2,000 nodes on some dozens of machines, and loses 1,600 at once.

## Choices

- **Nodes that share a load process share their fate.** The local fence agent kills a node's clients by process. Exempting the load from the
  fence would have weakened the retention check, so the processes are formed by the first planned loss of their nodes instead.
- **Each machine runs the same command**, and derives its daemons and its part of the losses from the flags and the seed. A controller would
  need a channel of its own, through the partitions that are being tested.
- **A conflict is what the answer says, or what the history shows of a silent node.** The answer alone is not enough: a request that is parked
  behind a writer, or rebuilt after the fence, has no ticket. In one run of `fleet-loss`, all 82 other requests that waited over 1.5 s were behind such a
  writer. Excluding every request that overlaps any conflicting one would flatter the result, since a long wait overlaps many.

## First figures

24 nodes, of which 18 are workers, with 72,000 resources and 2,400 operations a second. Three seeds ran alternately with da295f6, whose nodes
are all servers. Other work kept the machine busy, which sets the share over 42 ms: the p99 before the failure ranged from 5 to 163 ms.

| Scenario | Over 1.5 s, da295f6 | Now | Over 42 ms, da295f6 | Now |
|---|---|---|---|---|
| `fleet-loss` | 17.6, 10.2, 14.2% | 0, 0, 0 | 28.8, 15.2, 22.1% | 7.9, 1.6, 0.14% |
| `worker-churn` | 14.5, 13.4, 13.9% | 0, 0, 0 | 18.2, 14.6, 15.3% | 8.3, 0.9, 0.06% |

The slowest replacement served after 25 s before, and after 0.2 to 0.8 s now. The last fence of a fleet came later than before, after 9 to 11 s
instead of 6 to 7.5. In single runs, no request waited over 1.5 s either when all workers were killed, when 40% paused for 3 s, or when
their fences failed for 25 s.
