# Finding the holders of a dead master's groups

Replaced by [user-sets.md](user-sets.md); only lost shards still need a report from every member.

## Problem

The first survey had each directory ask every member about every orphan, by hash ([directory.md](directory.md)). Two
measurements ruled that out.

- **It connects all pairs.** Each view change cost N² messages, even in an empty cluster. On 992 machines that was half
  a million TLS handshakes, which caused evictions, which started further surveys
  ([separate-machines.md](separate-machines.md)).
- **A holder visited each group three times**, by hash: report, collection, announcement. Each group also cost seven
  messages, two with its name. One million ungroupable names took 4.7 s against a target of 3 s. On 96 machines even
  frames took 3.4 s, because the two holders answered 21,000 requests in as many packets.

## Options

1. **Keep asking, but through a tree.** It removes the mesh. Every member still looks up every orphan's hash: a million
   lookups on each of 95 nodes, 93 of which hold nothing.
2. **Holders report what they believe the dead node mastered.** No question is needed, and a holder can scan its cells
   in memory order. It is wrong as it stands: a holder may not have heard that its group moved to the node that died.
3. **Option 2, with that gap closed.** The source of a migration tells each holder when it freezes the group. A holder
   then reports every group for which it knows no live master. What remains is to know that those notices have arrived,
   and later that all reports have. Both are barriers, and link acknowledgements make them cheap: a node flushes only
   the links on which it has sent such a message.

I built 3. The notice is the existing `NotMaster`, sent lazily, so it costs a migration no wake-up.

Waiting for holders to acknowledge the notice inside each migration would save the first barrier. I rejected that on
paper: it adds a round trip to every migration's pause, and lets one slow reader block a group's moves.

## Sending the records with the report

A holder that visits a group to report its size may as well send the records. They can only go to the directory, since
nobody else has been chosen yet. So the directory rebuilds the group itself, and the three visits become one pass and
an announcement.

That gives up the first plan's "at its main user". It costs little. Shards are shared out by cap, so the hash is
an even placement, and a busy group follows its user within a second anyway. The assignment protocol stays for what the
directory cannot take, so memory still decides.

The records are safe to use without superseding anything if they are sent under exactly the orphan's last generation:
the holder already ignores every earlier one, and the master of that one is dead. Any other report sends the group down
the old path.

Two cases that I found by rereading, not by seeds, and that now have scripts:

- I meant to spare the migration's target the notice, since it learns the outcome anyway. It does not if the shard moves
  and both copies are discarded. If the group then stays unmastered, the next survey would miss the target's locks.
- Holders of an unmastered group complete releases by themselves. If its rebuild succeeds, and the new master dies before
  the directory hears of it, records sent under that generation can be stale by the time they are activated. Three
  thousand seeds did not catch the removal of this check; `unmastered_again.txt` does.

The barrier also made the "current directory" safeguard so rarely needed that seeds stopped catching its removal.
`former_directory.txt` covers it now. The tree's fan-out is √N rather than 32, so that the simulator's small clusters have
inner nodes.

## Three bugs

- **An orphan listed twice lost its locks.** The scan of the entries can see a group twice if a bucket splits behind it.
  That was harmless while all orphans were queued in one step. Once I sliced that step, the first visit could leave the
  group unmastered, which clears its holders, and the second deleted it as unused. A review found it; 24,000 seeds had
  not, because no simulated task was ever longer than one slice. Half of the simulated nodes now use slices of 1 to 4.
- **Saturated links starved the survey.** `overload` with ungroupable names and three deaths in a row once stayed in
  recovery for 70 s, until the run ended. The recovery window counted every byte on a link, and thousands of repeated
  lookups kept all links full. The report pass waits for one link at a time, so each round trip let a few reports pass.
  The window now counts only the messages that wait for it. I inferred this cause from the run's samples;
  `TestRecoveryProceedsOnSaturatedLinks` fails in the same way without the change.
- **The placement window took every name for a short one.** Seed 511712 passed a cap of 280 kB with names of 3 kB. The
  window now counts them, and a group that is placed ahead of its turn no longer escapes it.

## Figures

`BenchmarkRecovery`, processor seconds of the busiest holder, 3 million resources:

| | Asking | One pass |
|---|---|---|
| Frames, 24 nodes | 0.64 | 0.49 |
| Frames, 96 nodes | not measured | 0.35 |
| Ungroupable, 24 nodes | 2.57 | 1.52 |

[recovery-speed.md](recovery-speed.md) has the real processes.

## What it costs

- No orphan of a surviving shard is served before all holders have sent everything. Before, a group with a waiter could
  pass the others after the reports. Lost shards are reported first, with a barrier of their own, and were back after 20
  to 50 ms for frames.
- A retry for unmastered groups makes every node scan its cells, where it used to ask for a few hashes. The retry
  interval therefore grows with the node's size.
- Any view restarts the survey, not only one that moves shards.
