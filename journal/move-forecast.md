# A move must repay itself

## Problem

In a0055ae a small group moved after two requests, and one file open sends four. On 96 nodes that read one tree, groups moved
without end. A higher constant was no answer: [a threshold of 8](migration-quota.md) had cost a hot shot most of its locality.
Balance never moved a busy or delegated group.

## Method

Unless stated otherwise, figures are exact counts of `go run ./internal/lab/policysim -cap-bytes 400000000 -duration 30s`, on 96 nodes, in the
last 10 s. *Off* is `-baseline static`. A *slow* grant took more hops than a first use. Ranges cover seeds 1 to 3; single figures are seed 1.

| Load | `-scenario` | `-names` | `-rate-factor` | `-resources-per-node` |
|---|---|---|---|---|
| Tree | shared-tree | small-directories | 0.1 | 1000 |
| Scans | short-scans | source-trees | 0.2 | 10000 |
| Handoff | handoff | small-directories | 0.1 | 1000 |
| Own | own-files | flat | 0.2 | 8000 |
| Studio | studio | mixed | 1 | 62500 |
| Stale | stale-reports | mixed | 1 | 20000 |

| Load | Moves a second, before | After | Packets a grant, off | Before | After | Slow grants, before | After |
|---|---|---|---|---|---|---|---|
| Tree | 1,738 | 1 | 3.33 | 4.28 | 3.33 | 9.8% | 0.01% |
| Scans | 544 | 18–25 | 3.59 | 4.29 | 3.62 | 3.7% | 0.1% |
| Handoff | 302 | 5–6 | 0.52 | 0.69 | 0.53 | 0 | 0 |
| Own | 2,439 | 272–374 | 3.03 | 1.74 | 0.68–0.75 | 4.7% | 0.04% |
| Studio | 1,402 | 409–461 | 3.02 | 2.06 | 2.12–2.15 | 0.9% | 0.3% |
| Stale | 674 | 299–327 | 2.13–2.23 | 1.05 | 1.16–1.19 | 0.4% | 0.2% |
| Stale, flat | 7,464 | 156 | 2.60 | 1.68 | 2.34 | 4.5% | 0.1% |

The first 10 s are worse, while the nodes have no samples: 900 moves a second in the studio, 400 in the scans, 4,900 in a studio of flat names.
The engine changed between the two versions. With this policy on the earlier engine, the studio took 2.04 packets a grant.

## Options

| Option | Verdict |
|---|---|
| One threshold for each node, raised when moves save too little | Not built. A node edits a shot and reads random files at once, and these need the first visit and never. At "never" it learns only by trial moves |
| An account in each group | Not built. Every group may waste its first move, and a scan uses each group once |
| **Count how often runs continue** | Chosen |

A run is one node's consecutive visits to a group. The counts need no timer and no end of a run: each visit adds one to the runs that
reached its state, and one to those that left the previous state. A master sees them without moving anything. Backward induction then gives the
visit at which a move saves most. Samples travel with a group, so a target knows what its moves saved, and rejects a source that never sees the result.

The state of a group is 7 bytes inside its record. The usage cell, its sweep, the cohorts, the cooldown and affinity's byte budget are gone. A remote lock and
unlock of frames takes about 200 instructions less, a local one 100; fragments take 0 to 90 less (`TestOperationCosts`). **The code is not smaller:** `placement` and
`rebalance` grew from 1,122 to about 1,300 lines without comments. The move's cost in visits, the delays and the decay are still constants.

## Each change

| Change | Effect |
|---|---|
| The forecast by run length and previous run; debt in place of the cooldown | Tree 1,738 to 0 moves a second, studio 1,402 to 459. A moved shot's local grants 90 to 86% |
| Debt is renewed when the master's clients return | Stale 422 to 376 |
| 1,024 cells cost one visit, not 256 | Studio 459 to 415, probably chance. Neither value is measured |
| A sample's delay follows the pause before its visit | Own 1.18 to 0.90 packets, but the scans took twice as long to settle. Reverted |
| Balance starts with 4 open offers | Rejected offers after a fast fill: 3,759 to 515 a second |
| A class for runs that continue after a pause | Own 1.18 to 0.70 packets. A flat name moves on its second use |
| Samples decay over 3 s, not down to a fixed count | Only the last 250 ms had counted, so the end of one shot of 5,000 flat names kept the next at 5% local |
| Balance spares groups that have just come for affinity, and a run survives any move | Such a shot went from 35 to 83% and then 100% local in its second pass |
| A class for shared groups | Studio 429 to 419; with the next row, Own's slow grants 0.43 to 0.03% |
| A visit weighs as much as its requests (3c9d14e) | Studio 419 to 459, shots 85 to 86%; 516 a second on 96 machines. Reverted |
| The target tolerates half a visit | Studio 572, shots 87%, and the scans failed their test. Not kept |
| A rejection adds half the debt (3c9d14e) | Stale 391 to 449, with 78 for 67% local shots; no gain in the studio. Reverted |
| Balance offers 64 KiB in a row to one target | 2.4 packets less for each move of a heavy master with mixed names |

Two mistakes showed only in tests. Six rejected offers within milliseconds gave a hot group a debt of 50 s, so a rejection now also blocks
offers for the rest of its 2 s period. And the induction first ignored that a pause changes a run's class, so it trusted the prior of a state that no run reached.

## Other shapes, in the studio

| Names | Moves a second, before; after | Shots local from 1 s, before; after | Packets a grant: off; before; after | Packets with a migration message |
|---|---|---|---|---|
| mixed | 1,402; 409 | 90; 85% | 3.02; 2.06; 2.13 | 2.7% |
| frames | 738; 291 | 100; 100% | –; 1.78; 1.84 | 2.0% |
| opaque | –; 78 | –; 100% | –; –; 1.91 | 1.4% |
| uuids | –; 104 | –; 100% | –; –; 1.76 | 0.9% |
| tiles | –; 769 | –; 95% | –; –; 1.97 | 5.3% |
| source-trees | –; 1,335 | –; 81% | 3.12; –; 2.51 | 7.0% |
| small-directories | 7,002; 1,390 | 89; 59% | 3.18; 3.15; 2.88 | 5.9% |
| gfs2 | –; 266 | –; 25% | 3.13; –; 2.81 | 1.7% |
| flat | 6,078; 12 | 68; 1% | 3.30; 3.49; 3.28 | 0.1% |
| hashes | –; 0 | –; 1% | 2.99; –; 2.99 | 0 |

The last column came from a temporary counter in package `network`. A studio uses each file of a shot 1.7 times in a turn, so following flat names cost more
packets than it saved. That locality is given up. A shot of 5,000 files that is read six times is local from its second pass in every shape.

Batched migration was not built. Mixed names are below 5%, and the three shapes above it move one group at a time, as each is first visited.
A batch would have to move groups before their use.

## Not solved: files of one fragment with different users

`own-files` with `one-directory` has 1% local grants and 2.97 packets a grant, as without moves. With flat names it has 88% and 0.68, which bounds
what delegating a slot in all modes could gain. No placement of whole groups helps, and a group for each name would double the memory. Where two shots share each
directory equally (`opaque`, 5 nodes, seed 1), 45% of their grants are local; the test therefore requires 90% only of unshared groups, on four seeds.

## Balance

A pass of the sweep adds up what it has left, by rank, and the next takes the lowest ranks that cover the excess. With `-scenario shared-tree -names hashes -first-users 8
-rate-factor 0.1 -resources-per-node 30000`, the highest master fell from 18 to 1.12 times the mean within 20 s, with or without delegation. In a smaller
such run a0055ae went from 88 to 81. With reports up to 60 s old, a skew of 6.8 right after a fast fill took 50 s, since targets reject what exceeds their outdated share.

## 96 machines

Each has 2 vCPUs, `lease` fencing and a [tunnel](separate-machines.md) for a network. Each figure is one run, without a violation or refusal. The p99 varies by a
third between like runs, so it does not resolve 5%; the cores do. *New* is 68d23be, or 675ee24 in the first and third rows.

| Load | p99 in ms: new; off; a0055ae | Daemon cores | Moves a second: new; a0055ae |
|---|---|---|---|
| `studio`, 60 million mixed | 8.5; 8.7; 7.7 | 14.2; 15.0; 15.0 | 516; 1,914 |
| Seed 2 | 8.5; 9.3; 10.3 | 14.2; 15.8; 15.3 | 443; 1,862 |
| `shared-tree` | 8.5; 7.8; 8.9 | 6.3; 6.3; 7.4 | 2; 2,532 |
| Seed 2, on 95 machines | 9.5; 10.0; 10.7 | 6.8; 6.7; 7.8 | 4; 2,398 |
| `short-scans` | 7.3; 11.5; 8.0 | 4.7; 4.7; 5.3 | 52; 651 |
| `studio --lock-ancestors --rate 12500` | 7.6; 8.2; 9.6 | 2.1; 2.2; 2.2 | 68; 115 |
| `job-launch` | 40; 55; – | 8.8; 8.3; – | 128; – |
| `stale-reports`; the third is `undamped` | 6.6; 19.0; 11.5 | 13.0; 16.7; 14.9 | 328; 2,414 |

- In the two studio runs, 225 and 209 of 240 moved shots became local, in a median of 0.70 and 0.68 s. a0055ae had 232 and 221, in 0.65 and 0.73 s.
  Local grants fell from 48–49 to 44%, and the p50 rose from 1.35–1.46 to 1.6 ms. The highest master had 1.12 times the mean, against 1.18.
- `job-launch` takes 6% more CPU time than without moves. I guess that spreading the hot groups leaves fewer requests in each packet.
- After the heavy master's death the highest master had 1.10 times the mean.
- Leveling a heavy master with mixed names failed as a measurement: 4.74 to 2.76 in 25 s, with a p99 of 51 ms. The benchmark unpins such files one at a time
  during the run, which loads that master, and a machine was lost.
- With `frames`, which it unpins by group, e4a8f30 leveled a master of 4.84 times the mean in 13 s, and a0055ae in 22.5 s. The p99 was 7.3 against 7.7 ms, but
  the worst node's was 73 against 16 ms, probably for the doubled pace. Moved shots became local in a median of 0.05 against 0.40 s.
