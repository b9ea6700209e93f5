# Read-ahead of locked files

## Problem

[Delegating single resources](delegation-of-resources.md) sent each first read to the master. The studio's local grants fell from 70% to 57%, and
its operations for each CPU second by up to 30%. A job on 2,000 simulated nodes had 87% local reads, for a target of 90%.

## The studio

A file that has a lock is not new, so delegating it keeps a creation from recalling anybody. The table has the local grants of
`policysim -scenario studio -names mixed -allow-delegation` in percent, one seed. A is 12 nodes in their first 10 s, and B is 16 nodes in seconds 30 to 40.

| Read-ahead of files with locks | A | B |
|---|---|---|
| Whole groups, as in da295f6 | 61.5 | 61.8 |
| None | 49.0 | 57.1 |
| Only for a delegate that reads in order | 54.3 | 59.9 |
| All, from the second file | 55.4 | 59.9 |
| In order, or else all of the next 40, from the first file | 59.8 | 60.8 |
| In order, or else those with two locks | 58.0 | 60.1 |
| **In order, or else those with four locks** | 57.1 | 61.0 |

Four locks cost 2.7 points against one in A. In return a silent server blocks, beyond what it has read or is about to, only files
whose writers depend on several holders anyway. A worker gets nothing with its first file.

With daemons, `bench --nodes 12 --names mixed --duration 10s --allow-delegation` had 68 and 66% in da295f6, 56% twice without read-ahead, and 65 and 64% with it.

**What failed.** At first a delegate counted as reading in order if it held the previous file. A random reader soon does. Its
read-ahead inflated the masters' memory, and `TestBusySharedGroupsLevel` failed with four of five seeds. The master now keeps each delegate's position.

## CPU time is not won back

One map entry now serves the three kinds of a file. Three policy simulators that share one core, at 30 times the studio's rate on 4 nodes, take these CPU seconds:

| | With delegation | Without |
|---|---|---|
| da295f6 | 10.2 to 11.0 | 11.1 to 11.6 |
| Single resources | 12.2 to 12.4 | |
| With read-ahead and one entry for each file | 11.9 to 12.1 | 11.1 to 11.8 |

That is 13% above da295f6. A profile shows the maps' cache misses, and 5% for the pass over a group's locks at each recall.
Saturated daemons on a machine with a load average of 150 to 580 gave these means, in thousands of operations for each CPU second. Single runs differed by a factor of two.

| Series | da295f6 | Single resources | With read-ahead |
|---|---|---|---|
| Four runs in turn | 419 | 302 | 345 |
| Five runs in turn | 211 | 169 | 148 |
| Four runs at the same time | 149 | 140 | 130 |
| Two runs under `perf` | 376 | | 390 |

## The wide job

A worker that enters a group needs two round trips, for the lookup and for the delegation, and makes 6 reads meanwhile. It enters about 12 groups in
2,000 reads, and four publications each cost it about one more miss. The roofline is thus about 96% local reads.

| `go test ./internal/engine -v -run 'WideJob$' -fleet-size 2000` | Local reads | Creation, p99 | Packets |
|---|---|---|---|
| Before | 86.6% | 120 ms | |
| A miss brings one more popular resource for each eight delegates | 88.3% | 120 ms | 1.74 million |
| A master reserves at most 224 locks for a worker | 93.4% | 66 ms | 0.74 million |

The second step came from a run with 1,000 nodes, which had 93.1% already. The master reserved a cell for each worker and resource, which is 46 MB for 1,600 workers
and 900 files. That made the directory full, and its 32 children each cost every node another start. A worker with more locks registers them.
A recall from all nodes delays its writer by 84 ms, of which the roofline explains 70, so no tree of relays was built.

## The two unrecorded violations

[One overloaded run](thousand-daemons.md#what-still-fails) of 1,000 daemons had two violations of unknown kind. Seventeen completed runs of `wide-job` with 24 to 96 daemons
on one or two cores, at 5,000 to 250,000 operations a second, did not reproduce a count that small. Seven suspended most or all nodes. Six of those broke the resumption
promise, 7,247 to 619,011 times, and none broke another. A thousand simulated engines with caps of 16 MiB stayed below 37% of them. The kind remains unknown.
