# Delegating single resources

## Problem

A [delegation](delegation.md) covered a group, with 128 bits for each kind. A new name recalled every delegate, five recalls in 2 s ended the
delegation of the kind, and a silent delegate blocked every write in its group until its fence. Each answer to a recall united the sets
of all delegates, which is 4 million visits for 2,000.

## Roofline

A recall needs a packet to each holder and one back. At 10 µs a packet, 2,000 holders take the master 40 ms, and the workers' round trip
adds 30. A creation needs one round trip. A launch needs at least one for each node and group, and without read-ahead one for each node and file.

## Options

| Option | Result |
|---|---|
| An ordinary cached lock for each node and resource | Not built. A try-lock and a plain reader still need a recall before the lock table, and 1,000 files on 2,000 nodes take 64 MB instead of 0.5 |
| Only what the node itself has read | No gain for a job that reads each file once: only the 10% of scene reads below could be local |
| **That, and popular resources ahead** | Below |
| Read-ahead only on a true miss | 84.6% local against 86.6%. A distant node sends three more requests before the answer arrives, and each now continues it |
| Writes of new names do not keep a term from starting | 74.9% against 74.6% in `wide-job`, and 6% fewer operations for each CPU second in `studio`. Dropped |

## Results

`go test ./internal/engine -v -run 'WideJob|LostWorkers' -fleet-size 2000` has 400 servers and 1,600 workers 30 ms away, in virtual time.
Each node reads 100 files a second, each once, and 50 files a second are created beside them. One run each. *Before* is the parent of the commit
"Delegate single resources, so that a new name recalls nobody".

| | Before | After |
|---|---|---|
| Local reads, 20 s from a cold start | 44.0% | 86.6% |
| Local reads, seconds 4 to 14 | 42.1% | 92.7% |
| Read, p99 | 423 ms | 53 ms |
| Creation, p50 and p99 | 115 and 841 ms | 30 and 120 ms |
| Longest write of the file that all read | 461 ms | 84 ms |
| Longest write of an unread frame, with 40% of the workers lost | 6.9 s | 30 ms |

The cold run stays below 90%. A node's first two round trips in each group are remote, and the directory splits into 32 small groups near the end.

With daemons, on a machine with a load average above 100, so that only shares are given. One run each, with `--allow-delegation`:

| | Before | After |
|---|---|---|
| `wide-job`, 24 nodes, 15 s: local reads | 66.8% | 74.6% |
| `fleet-loss`, 24 nodes: requests delayed by 1.5 s | 0.4% | 0 |
| `fleet-loss`: local grants | 40.5% | 24.1% |
| `studio`, 12 nodes, 10 s: local grants | 69.7% | 57.1% |
| `studio`: operations for each CPU second | 14,000 | 12,600 |

**The price** is in the last three rows: the first read of a file that fewer than four nodes read now goes to the master.

Saturation pays most. `bench --nodes 4 --resources 250000 --rate 0 --names mixed`, alternately on 3 shared cores, in thousands of operations for each CPU second:

| | Four runs |
|---|---|
| Whole groups, with `--allow-delegation` | 295, 390, 446, 412 |
| Single resources | 258, 256, 250, 287; later 284, 330, 293, 298 |
| Without `--allow-delegation`, beside the later four | 343, 325, 460, 331 |

In the policy simulator at that load, the maps' cache misses add 15% to the time. At the studio's own rate on 16 nodes, packets for each grant
fall from 1.69 to 1.65, and acquires slower than a lookup from 0.61% to 0.20%.

No threshold recovers the local grants. `policysim -scenario studio -names mixed -nodes 16 -resources-per-node 40000 -duration 40s -allow-delegation`, last 10 s:

| | Local grants | Packets for each grant |
|---|---|---|
| Without delegation | 43.8% | 1.94 |
| Whole groups | 61.8% | 1.69 |
| **Single resources** | 57.1% | 1.65 |
| Popular from one reader, or from two | 57.1%, 55.9% | 1.66, 1.69 |
| A recall stops new resources for 2 reads instead of 14 | 52.1% | 1.82 |
| Every write stops them, also one that recalls nothing | 54.9% | 1.70 |

The rest needs a delegate to grant files that nobody has read, which is exactly what makes a creation recall all delegates and a silent one block
its group. For those 5 points, users get a third as many slow acquires at this load, no wait for a lost node on unread files, and twice the local reads in a wide job.

## What failed

Two guesses did not explain the saturation figure. Opening no resource after five recalls in 2 s changed nothing, and was dropped.
Records without pointers changed little, and were kept for the garbage collector's sake.

The first version delegated a file's kinds independently. A parked request for two kinds then recalled one while a parked reader had the other
delegated again, without end. `TestSeedsWithDelegation` found it in 2 of 1,000 seeds. That test is new, because the other runs had only a tenth
of their former delegated grants.

## User sets

A directory scanned a group's users for each lookup, 180 cells for 2,000. Beyond 69 users it now keeps a sorted slice.
