# Moving a working set in one batch

## Problem

[The forecast](move-forecast.md) leaves a shot of small groups remote. The studio uses each flat name 1.7 times in a turn, and a move costs three visits.
Moves that share their packets might repay themselves.

## Design

dc38295 has it, and the next commit reverts it. A master lists the groups that one node uses repeatedly. After four consecutive visits
of another node to them, it offers that node all that the first has left. The forecast measures the visits that follow, against a cost of one visit.

## Results

Each figure is from the last 10 s of one run of `go run ./internal/lab/policysim -scenario studio -cap-bytes 1500000000 -resources-per-node 10000
-duration 30s -seed 11`, on 96 nodes. Each cell has single moves, then batches.

| Names | Shots local from 1 s | From a file's second use | Moves a second | Packets with a migration message | Packets a grant |
|---|---|---|---|---|---|
| mixed | 83; 85% | 85; 86% | 452; 632 | 2.8; 2.9% | 2.19; 2.18 |
| mixed, `-lock-ancestors` | 68; 68% | 74; 77% | 178; 229 | 0.5; 0.6% | 2.36; 2.36 |
| small-directories | 50; 90% | 58; 95% | 1,081; 4,770 | 4.8; 8.3% | 2.91; 2.75 |
| flat | 1; 59% | 1; 76% | 16; 5,830 | 0.1; 13.3% | 3.28; 3.40 |

**Not kept.** Batches exceed 500 moves a second with mixed names, and 5% of the packets with small groups. Probably the commits keep them
expensive, since each goes to its group's own directory node. This was one untuned version, and small directories did gain in both locality and packets.

By arithmetic, flat names cannot be local from their second use at 500 moves a second. About half of a shot's 600 files have a second use in a turn
of 10 s, so 96 shots need about 3,000.

## Locks on ancestors

Lookups count toward the rate, so a shot gets far fewer visits, and its small groups no longer repay a move. Without ancestors and with
`-rate-factor 0.2`, shots are 71% local, against 68% with them and 83% at the full rate. So the rate explains most of the loss.

## Flat names below `/`

This is `-scenario own-files -names ocfs2 -rate-factor 0.2 -resources-per-node 8000`, with a temporary slash before each name in the second row.

| Groups | Local grants | Packets a grant | Moves a second | Packets with a migration message | Highest master over the mean |
|---|---|---|---|---|---|
| As flat names | 88% | 0.73 | 342 | 12.6% | 1.22 |
| Fragments of `/` | 1% | 2.97 | 0 | 0 | 3.81 |

- Grouping is unchanged. These flat names take 176 bytes a resource, and UUIDs in shared fragments 114, so treating the root's names as flat should cost about half
  as much memory again. The run that would have measured it timed out.
- Delegating a slot to its only user could save at most three quarters of the packets, and so of their CPU time. It would not make the p99 local, since a tenth of
  the requests are for other nodes' files.
- I did not examine the imbalance of the fragments.

## Open failures

With `-all-shapes -seed 11`, the `memory-blind` control of `TestHeavyMasterDiesUnderTightCaps` stays below the cap with `binary` names, at 0.94, which fails that test.
The shipped policy passes with all 18 shapes.

That run timed out within `TestAlternatingUsersWithStaleReports`. Until then `binary` had failed, with 7 moves a second against a bound of 6.
`frames` fell from 8 to 5, which misses the earlier requirement that the rate halves.
