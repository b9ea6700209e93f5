# What a view costs

## Problem

After [shard backups](shard-backups.md), a voter's quick second restart joined in 1.2 to 1.6 s under the race detector on loaded cores. `TestLateClientKeepsItsLocksTicketsAndNotifications`
then had its node fenced in 9 of 90 runs. And among [1,000 daemons](thousand-daemons.md), each change of the workers saturated the machine.

The guess for the first was the choice of 4,096 backups and their refills. That was wrong: the daemons' event loops had 4% of the profile, and `Machine.Run` 5%. JSON had 41%.
The tables of shards made the state 100 kB. One restart of a voter among three decoded it about 25 times, in reports of the log and in updates, and the voters wrote it about 15 times.
A repeated query gets a whole report again, so a slow voter made itself slower.

## The state's size

| Option | Outcome |
|---|---|
| A report omits a state that the voter has | Not built. It changes the catch-up, on which safety depends, and leaves the writes |
| Keep the last text of each table | Not built. It leaves JSON's scans of 100 kB, and all decoding |
| DEFLATE | Not built. A writer takes over 1 MB, and would still pass every byte |
| A row can repeat earlier rows | Chosen. Owners come in runs, and backups in a short cycle. The moves of a change use the same code |

| The test's three voters, with the race detector | Before | After |
|---|---|---|
| Stored state | 90 to 156 kB | 2 to 5 kB |
| One subtest, on 4 cores beside 12 busy processes | 17.7 to 23.6 s | 9.0 to 11.4 s |
| The same on 2 cores beside 10 | 34 to 41 s; 2 of 12 failed | 15 to 19 s; 0 of 12 failed |
| Further runs on 2 cores, beside 10 and beside 20 | | 0 of 42 and 0 of 24 failed |

The stored format became 6, and the earlier texts are still read.

**What failed.** The small state fitted into its parent's page, where bbolt copies a bucket to the Go heap. In `TestDamagedFileIsReportedOrReadWhole`, a damaged offset then crashed the race detector's runtime.
Members without a log had always been that small. An empty child bucket now prevents the copy, and 40,000 seeds end without a crash or a changed state.

## A change of the workers

Each member copied all worker records for each change. At 1,600 workers that is most of an idle daemon's heap slack of 1 MiB, so nearly every change started a garbage collection on every node.

| Option | Outcome |
|---|---|
| Pointers to records | Not built. The coordinator edits its draft's records in place, through code that servers and workers share |
| Workers keep no other workers | Not built. Status, events and the longest failure timeout need them on every node |
| The member edits its own copy in place, and derives the view's delta from the edited IDs | Chosen: `replicated.Mirror`. The voters' states stay immutable, and use the same edit on a copy |

`BenchmarkChangeOfWorkers` has 400 servers and 1,600 workers. One run each, on shared cores; a pool of decompressors is part of the change, and saves about 40 kB.

| One change | Before | After |
|---|---|---|
| Time on a server; on a worker | 469; 439 µs | 122; 112 µs |
| Allocated | 755 kB | 16 kB |

Half of the rest is the decoding of the change. The engine and the mesh already visit only the changed workers.

`worker-churn` with 20 servers and 380 workers on 4 cores still delayed 5.2% of the requests by 42 ms. But its p99 was 109 ms before the first loss and 104 ms during the churn, and
membership, with its renewals, had 2 of the daemons' 46 points of the profile. The rest was Go's scheduler, garbage collection, handshakes and the benchmark's polling. The run of 1,000 daemons was not repeated for this entry.
