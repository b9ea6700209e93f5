# Early forwards

## Problem

Since the [shard backups](shard-backups.md), an owner held each lookup's result until its backup had acknowledged. On separate machines a first use took 6.0 ms instead of 3.5
([time-breakdown-shard-backups.md](time-breakdown-shard-backups.md)). Nine in ten of those lookups only add a user to a group that exists.

## Options

| Option | Outcome |
|---|---|
| The backup acknowledges to the requester, beside the master's answer | Not built. It saves the time but none of the packets, and the requester would hold grants that it must not use |
| Log the user lazily, and let every round ask all members what they use | Not built. Each move of a shard would involve every worker again, and a silent one would delay takeovers |
| The master keeps each user until the owner names a position of the log | Not built. Positions change with the pair and the term, and the master's memory has no bound |
| The owner allows 8 unacknowledged forwards for a shard, and each carries their count | Chosen. The master keeps that many of the last users. It needs no acknowledgement, no timer and no removal |

Both the owner and the master may fail. Without rack labels, which is the default, that is any two nodes.

| Then | Outcome |
|---|---|
| Every member counts as a user of the group | Built first, and dropped. The mark lasts as long as the entry, so each later rebuild of the group would ask every worker. It also counted the two failed nodes, so the takeovers of two existing scripts waited for the fence |
| The round is repeated with all members and their uses | Chosen. It costs one request for each member, and only a member that cannot report counts as a user |
| The owner's and the master's own lookups stay held | Chosen with it. The repeated round then needs neither node, and both scripts pass unchanged. It costs about 2/n of the early forwards among n servers, and two thirds of them among three |

What remains: if a third node is silent too, it counts as a user of the groups that have lost both their owner and their master. Their takeover waits for it, unless the claim bounds it.

## The model

`recovery/model_test.go` finds a counterexample without each of 13 new rules. Two are easy to miss, since the master's list outlasts a term: the next owner must not forward early before the round
has ended, nor before its own backup has the reported users. Early forwards triple the states, so only some scenarios have them. Two with three failed nodes, claims and migrations
did not finish within 7 minutes and 25 GB, and run without claims, migrations and bypasses. They have no counterexample that far.

## Measurements

"Before" is 0d8a3a3d, and "after" has only this change on top of it. All ran alternately on 5 cores of a machine with a load average of 50 to 70, so only the counts are exact.

| `BenchmarkFirstUse`, 24 engines | da295f6 | Before | After |
|---|---|---|---|
| Packets | 2.92 | 4.95 | 3.11 |
| Time, µs | 14.9, 14.4, 14.4 | 20.4, 19.2, 17.3 | 18.8, 18.2, 13.7 |

| `--nodes 24 --resources 600000 --rate 20000 --memory-cap 150MB --names mixed --duration 8s`, seeds 41 to 44 | da295f6 | Before | After |
|---|---|---|---|
| First use, p50, µs | 475, 418, 377, 463 | 553, 578, 477, 623 | 408, 408, 469, 709 |
| Non-conflicting, p99, ms | 2.3, 1.4, 1.2, 1.8 | 2.1, 1.9, 0.8, 1.7 | 1.0, 13.8, 1.3, 3.5 |
| Thousands of operations for each CPU second | 16.5, 17.3, 18.5, 16.4 | 15.9, 15.6, 18.1, 14.9 | 17.7, 19.0, 16.0, 13.1 |

The p99 is noise: the echo floor's own was between 0.6 and 29 ms. Of 3,710 lookups in a similar run, 84% were early. Creations, a master on the owner's node, the owner's lookups and the master's were 3 to 4% each,
and a closed window 0.7%. With r racks, a further 1/r are held.

| Delayed without a conflict; `rack-loss --nodes 24 --resources 400000 --rate 8000 --names mixed --duration 15s` | Before | After |
|---|---|---|
| One of four racks | 5.8, 2.4, 2.6, 3.5% | 3.2, 3.1, 5.3, 2.3% |
| Two servers, in a build that omits the labels | 2.4, 2.4, 3.9% | 2.7, 3.2, 2.3% |
| Six servers, in that build | 13.0, 10.6, 15.4% | 11.6, 11.4, 12.3% |

## Checks

Twelve scripts cover the races, and catch 18 new mutations. In 900 seeds with racks, workers and overlapping faults, an inherited entry lacked a user 72 times, and 318 rounds were repeated.
Over 85,000 new seeds of twelve seeded tests found no fault in it. Two failed for [another reason](bug-delegates-overflow-small-master.md).
