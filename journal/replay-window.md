# Replaying a million locks

## Problem

A daemon with 1.25 million locks stopped its clients for 2.5 s, and for 23 s when half of the masters were 40 ms away. The target is 1 s, or 2 s at that distance.

## Roofline

The exit, the start, the join and the predecessor's removal take 0.15 s, or 0.7 s at 40 ms. The rest runs on the successor's event loop. For each lock it must
read a frame of 100 bytes, hash a name, fill a cell, and write 14 bytes to a master and 24 to the client. That is about 0.2 µs, or 0.25 s in all. It took 1.7 µs:
22% in system calls, 10% in the map of replays, 20% in request records and 8% in the daemon's table of requests. The masters spent half of their time in the cache misses of `FindLock`.

## The window

The Go client kept 3,584 replays unanswered, which allows 90,000 a second at 40 ms. It now sends from a second goroutine, and a successor's links have up to 2 MiB of credit.
That alone gave 6.0 to 7.0 s at 40 ms. The daemon now takes one replay for each 4 KiB of its cap, and applies no limit on their rate, so their number follows the round trip.

## One message for each group

| Option | Outcome |
|---|---|
| Lock records without requests, and a batch with its own lookups, repetitions and redirections | Not built. Each of those would exist twice |
| Mark the locks as held before their adoption | Not built. A collection could import a lock that no master has checked |
| A batch in the client protocol | Not built. By the profile it would halve the remaining time, but only for new clients, and mounts, proxies and the check for invented locks all need single requests |
| The first lock's request carries the others | Chosen. It has one answer for the adopted ones. Any other lock gets a request of its own and takes the old path |

The successor's CPU time, for groups of 100 frames on five daemons. Other work kept the cores busy, which slows all rows by half or more and by varying amounts, so compare only within a row.

| Change | Before | After |
|---|---|---|
| Batches, and prefetching at the master | 2.1, 2.4 s | 1.7, 1.7 s |
| No table of requests in the daemon, reads of 128 KiB, no allocation in the client | 1.7, 1.7 s | 1.45, 1.45 s |
| All changes | 3.5, 3.6 s | 1.6, 1.6 s |
| All changes, directories of 30 files | 4.4, 4.8 s | 1.7, 2.2 s |
| All changes, one directory of 1.25 million files | 5.7, 5.9 s | 6.8, 7.0 s |

The last row gains nothing. Its replays reach each level of fragments before that is sealed, and are then redirected one by one.

## Locks in random order

A client that has reused its records replays them scattered over its groups. The old path then took 4.0 and 4.6 s.

| Version | Successor's CPU time |
|---|---|
| A batch is sent in the first step without input | 5.9, 6.6 s. Batches had about one lock, and the larger window left the cache |
| It waits for 256,000 later replays, or for 8 steps without input | 3.5, 3.7 s |
| The Go client also sorts its records by group, if a sample shows them scattered | 1.5 to 1.6 s, for 0.8 s more in the client |

## What failed

A proxy counted its unanswered replays in the table that they had left, and sent its conversions too early. And the client's sender could still be inside its last write when the next one began.

## Left

At 40 ms, with 12 daemons on cores that were 87% busy, the longest wait was 2.9 s. Without a delay, five daemons needed 1.7 to 2.3 s beside such load, and 3.9 to 9.4 s before these changes. Neither meets the target.

A crash during a replay and a replay beside a pending fence are unchanged. Both depend on a node having one predecessor, which leaves the view as a whole.

## Against the release

`BenchmarkRestart` ran the daemons of da295f6 and of this work alternately, three times each with two restarts, one by SIGTERM and one by SIGKILL. Both had the present Go client.
Five daemons and the client shared 4 cores of a machine with a load average of 48 to 80. At 40 ms, a proxy delays the links to two of the four other nodes. The ranges cover all six restarts.

| 1.25 million locks | da295f6 | Now | da295f6 at 40 ms | Now at 40 ms |
|---|---|---|---|---|
| Three on each frame, as a studio's readers hold | 0.79–1.25 s | 0.47–0.64 s | 2.3–2.7 s | 0.58–0.98 s |
| One on each frame | 1.9–2.6 s | 0.87–1.18 s | 5.6–6.1 s | 1.1–1.5 s |
| The same in random order | 2.2–3.3 s | 1.1–1.4 s | | |
| One on each file, in directories of 30 | 2.2–3.6 s | 1.1–1.8 s | 7.3–7.9 s | 1.7–2.0 s |
| One on each file, all in one directory | 3.1–4.8 s | 2.5–4.0 s | | |

So the target of 1 s holds for the first row, is marginal for the second, and is missed by the others. That of 2 s holds in all but one restart, which took 2.01 s. One directory at 40 ms took 4.7 to 5.7 s in a single earlier run.

Nearly all of the gain is that of the batches above. The client now hashes its scattered records on four goroutines, which takes 64 to 70 ms instead of 126 to 161 ms.

The successor's event loop is busy for most of the wait, and its profile is flat: 27% for taking the replays, 13% for decoding them and their names, 10% for the answers, and 22% in the kernel.
Two ideas were dropped unbuilt. Reusing the batches' buffers would save 3%, with memory that the cap does not count. Sorting a large directory by fragment would send each child's replays before its seal is known.

The first runs had waits of exactly 3.0 s. A cluster whose epoch has skipped to its [limit](../docs/membership.md#epochs-after-a-restore) gets one view every 2 s until it has saved some, and a restart takes two. The benchmark now pauses for 4 s before each.
