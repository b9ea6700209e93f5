# Fourth independent check

This check is model-made. Its author wrote none of Loftlock, and read neither its checkers nor the journal's accounts of them. The question
was whether demotion, restarts, combining and the mount's caches keep what the manual promises. The harness is not in the repository.

## Promises and their checks

The promises come from the README, docs/ and `go doc`.

| Promise | What the record must show |
|---|---|
| Exclusion | No two conflicting locks, ranges, pins or advisory locks overlap. A hold lasts from its answer to a time read before `Valid` was true. A conversion's old mode is sampled while it waits |
| Sequence | A number exceeds that of each grant before its request, and of each earlier conflicting holder. Only compatible grants that allow delegation, and one cache's pins, share one |
| Retention | No connection ends, and no number, mode or ticket changes, in a restart, a stall under 3 s, or another node's fault |
| One faulty node costs one node | Only a node that was killed, or silent for 5.5 s, is fenced |
| Order | No request passes a conflicting waiter that has a lower ticket, or had its ticket before the new lock was requested |
| No loss | Each request gets one answer that its options allow, and each release is confirmed. At the end, the hot resources can be locked in EX |
| Cap | Peak lock memory is within the cap, and resident memory within 32 MiB more. A refusal has a hint, and occurs only under pressure |
| Resumption | No call takes over 30 s, and all nodes become active again after each fault |
| A silent node blocks only what it may hold | From 3.5 to 4.6 s of its silence, at most 10% of the new names wait 0.8 s. It is the directory of 20% |
| Try-locks | Each `ErrWouldBlock` has a conflicting request whose release was not yet confirmed |
| Value blocks | A valid one is the last that was stored, and no later writer has died. An invalid one needs a death, a restart or a time without locks; a demotion or a move is no cause |
| The mount | Reads, mappings, `stat`, `readlink` and lookups see each change that has returned. Counters under `flock`, POSIX and OFD locks lose no increment. Each append is there once and in order. No call fails on a healthy node |

## Method

The harness uses only the Go client, `lockcache` and the executable. Each load process writes its record to a shared mapping, which
survives SIGKILL. The checker has its own compatibility table.

Three clusters of five nodes run at once, each node in a network namespace: one with `lease` fencing, one with mounts and a fence agent, and one that is
filled to caps of 2 MiB. Timeouts are the defaults.

The load has all modes, conversions with and without `DemoteOnDeadlock`, cancellations, try-locks, `LockFile`, ranges, pins, delegation, bursts of up to 21
equal requests, two directories of over 2,600 locked files, forced moves, closed connections, and value blocks that are also stored without `WithValue`. All
of it stops for 7 s in 53, and each part for 3 s in 17.

A fault hits one node, 1.5 to 4 s after the cluster has recovered from the last: the coordinator, another voter, a non-voter, or a hot resource's master or
directory. The node is killed, paused or cut off for under 3 s or for 5.5 to 9 s, restarted by SIGTERM or SIGKILL, or started on an old or empty disk.
From 22d9105 on, its mount is also replaced, directly or after SIGHUP.

Every run also corrupts its record in 25 ways, at least one for each check, and fails unless the check then reports another violation. It tries up to 300
records for each, since many changes give another valid history.

## Runs

| Commit | Run | Faults | Records | Findings |
|---|---|---|---|---|
| 00f5d13 | 3 minutes | 66 | 0.9 million | 1, 2 |
| 6c63b30 | 5 minutes | 80 | 0.9 million | 1, 3 |
| 6c63b30 | 8 machines of 2 cores, 14 minutes | 14 | 2.3 million | None |
| d4a2e44 | 5 minutes | 100 | 1.2 million | 1, 2 |
| d4a2e44 | 5 minutes of short stalls and restarts, with ample caps | 118 | 0.9 million | None |
| d4a2e44 | Soak of 30 minutes, as six rounds on new clusters | 717 | 9.3 million | 1, 2, 4, 5 |
| 8b24fd3 | 4 minutes | 85 | 1.0 million | 1, 2, 4 |
| 22d9105 | 2 minutes, with 16 restarts of a mount | 38 | 0.3 million | None |
| 783e941 | 4 minutes | 90 | 1.1 million | 2, 4 |

No run violated exclusion, sequence, order, the cap or a value block's rules. The longest call took 21.8 s.

The separate machines used `lease` fencing, and had pauses, partitions (one of them one-way), a kill, three power losses and four restarts within 4 minutes.
Their clocks were up to 20 ms apart. Each measured its offset every second, which left a tolerance of 2.1 ms. The longest call took 11 s, and under 0.5% of 506 new
names waited for a silent node.

## Findings

1. **After a start on an old disk, a later restart lost all locks.** The clients were told that the previous daemon had left no session, and the node was
   fenced, also minutes later. The cases examined were non-voters. It occurred 7 times in the soak. Fixed in 0820a5f.
2. **Near the cap, a silent node blocks nearly every request of a pipelining client, on all nodes.** Although it was demoted, 81 to 96% of the new names waited, mostly
   until its fence. Under a cap of 64 MiB the same check passes. A guess is that waiting requests fill the shrunken window.
3. **Near the cap, a restart got its node fenced, and the log blamed the client.** It was said not to have replayed within 6 s, after 15 s in which it was running.
   The other nodes peaked at 76% of their caps. guarantees.md allows a fence for lack of memory, but the message names the wrong cause. Seen once.
4. **Near the cap, more than new locks is held back.** A conversion, its cancellation and the lock's release waited for 4.3 s, from 2 s before any fault. A try-lock
   therefore failed without a holder, and so did a second one that was not analyzed. Three times, `GetNodeStatus` had no answer for over 5 s.
5. **A mount opened a replaced file after the rename had returned.** On a healthy node, two opens 190 and 230 ms after another node's rename read the old
   content, while three nodes read the new. A third node had been killed 6.6 s before the rename. This was one event in the soak's 424,431 reads, and its cause is unknown.

Findings 2 to 5 were open when this was written.

## Errors of the check

- The first checker put all new names in one resource, and reported 35,059 false overlaps. It also grouped the status samples by their values, and so reported
  unfinished processes and refusals without pressure. Only the grouping changed.
- On separate machines, a fatal fault's end was first guessed as 5 s after its last step, which was before one fence. The daemon's `ready` line was
  before the old load process had exited. It is now the later of that line and the start of the node's next load process, as on one machine.
- The harness first ended a cluster's run when a restart lost its locks. It now reports that and continues.

## Not covered

Two faults at once, packet loss, single broken links, failing fence agents, drains, changes of clock rate, more than eight nodes, and clusters with one voter.
Python, `pathlock`, `run`, `RangeOwner`, deadlocks across resources, and older clients. The mount ran on a local source and on one machine, without renamed
directories or permissions. Overlaps under 2.1 ms between separate machines cannot be seen, and a hold's first and last microseconds nowhere. That the large
directories were sealed is assumed from their size. Try-locks against a cache's locks are not checked for false failures.

## The repeat on f033898

The author of the engine's changes ran seed 2133 for 4 minutes, with 102 faults. **It failed**, in the cluster with mounts.

- Finding 5 recurred: a read returned old content 154 ms after another node's change had returned.
- A restart of node 1 ended a client's session 55 ms after the successor had joined, and the node was fenced 6 s later. The run counted 113 violations of retention, 8 of
  "no other fence", 792 of "no loss" and 4 mount errors. All printed examples are from that restart.

Exclusion, sequence, order, the cap, value blocks and the check of silent nodes passed.
