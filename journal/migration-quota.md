# One quota for migrations

The quota was replaced by a byte budget on each node; see the end of this entry.

"Virtual" figures come from `go test ./internal/placement -run TestExplore`: real engines and the benchmark's workloads
in virtual time, with 1 ms a hop and seed 1. They are exact counts. It reproduced both known failures at once, and ran
96 nodes at full size on one core in seven minutes. "Before" is commit 0394030.

## Problem

The stability target is 500 migrations a second over any 10 s, of any trigger. Only affinity had a budget.

| Run | Highest moves a second, before | After |
|---|---|---|
| `stale-reports`, opaque, 12 processes, 60 s | 2,487, and 1,054 at the end | 461 to 479, and 32 to 87 at the end (three seeds) |
| The same on 96 virtual nodes | 7,299; one node fell to 0.30 of the mean | 478; all between 0.98 and 1.05 |
| `studio`, opaque, 96 virtual nodes | 5,094 | 94 |
| `studio`, inodes, 96 virtual nodes | 617 | 453 |
| `heavy-master`, frames, 96 virtual nodes at full size | 1,254; level after 40 s | 450 to 490 for 40 s, then 677; level within 60 s |

I had blamed the small size of opaque groups. That only multiplied the fault. In the first run 61,902 of the moves were
for balance, in a cluster whose highest node was at 1.07. A node's share comes from the cluster's total, which after a
fast fill is a second or a minute too low, so nodes with an old total shed to nodes with a newer one.

The offer now carries the source's own mastery, and the target accepts only if it stays 8% below that. The
96-node `stale-reports` run then had no balance move at all, against 245,000.

## The quota

| Option | Verdict |
|---|---|
| A token bucket for each node | At 96 nodes that is 4 moves a second. A heavy master needs 270, and a shot of single files 600 at once |
| The coordinator sums the rates | The sum is a load report, and may be a minute old |
| The group's directory pays | The hash spreads any burst evenly. But the offer would pass through a third node, which changes the ordering that the migration protocol relies on |
| A sliding window for each node, and loans from random members | Chosen. A loan counts in the lender's window, so the bound needs no report |

A window allows the whole quota as a burst. The bucket had to give up 24% of its rate for a burst of 1,100. A permit is
spent when a move completes, so declined offers cost none.

## Leveling against the bound

A 3-million skew must level in 60 s.

| Names | Groups to move at 96 nodes | A second, over 55 s | With the studio's 245 affinity moves |
|---|---|---|---|
| Frames | About 15,000 of the heavy master's 21,500, the largest first | 270 | 515 |
| Opaque | (4.8 − 1.25) × 208,000 = 740,000 | 13,400 | At 500 a second it would take 25 minutes |

For opaque names the two targets contradict each other by a factor of 27. Above 1.25 leveling therefore keeps its pace
without permits. The stability scenario has no such skew, so each target is met in its own scenario.

For frames they nearly fit. The scenario starts at 5.76 by bytes, and its heavy master's sequences are short. Each step:

| Change | Balance moves a second, 10 virtual nodes | Highest total, 96 virtual nodes |
|---|---|---|
| A sixteenth of the excess each second | | 1,254 |
| A constant pace over 50 s, groups above the mean size first | 169 to 192 | 660 |
| 55 s, groups above 1.5 times the mean first, highest priority | 149 to 168 | 677 |
| Up to 20% ahead of that pace while permits last | | 648; reverted |

The peak comes in the last 15 s, when only small groups are left. I expected affinity to yield there. It fell only from
245 to 210 a second, probably because a borrower backs off from exhausted lenders, whose own moves then take each freed permit.

## Joins

A node that joined 16 others stayed at 0.13 of the mean for 60 s (virtual). The others were 6% above their share, and
shedding starts at 18%. Lowering that limit would make balance fight affinity, so the node that is short now asks. It
knows its own figure and sets the pace, which also rules out many sources rushing at it.

`loftlock bench --nodes 8 --resources 5000000 --join` on a quiet machine, three runs each, p99 and p99.9 in µs:

| Design | Before the join | While it levels | 0.9 of the mean after |
|---|---|---|---|
| Each request for groups is served at once | 479 to 614; 709 to 3,244 | 639 to 750; 2,277 to 3,064 | 13.9 s, 14.4 s, over 16.5 s |
| A busy source spreads it over time | 465 to 569; 659 to 1,016 | 565 to 655; 881 to 1,188 | 14.4 to 16.4 s |

The first second, in which the shards move, is the survey's. Its p99 was 0.7 to 1.1 ms in the first set of runs (12 cores)
and 1.4 to 3.3 ms in the second (6 cores). With 2 million opaque resources the shards took 0.35 to 0.38 s, and it was 98 to
137 ms. Opaque mastery arrives at the quota's rate: at full size 208,000 groups would take seven minutes.

## A fast fill with stale reports

`stale-reports --nodes 12 --fill 0.6` had 998 refusals, and has none. In virtual time, on 12 nodes with an admission
watermark of 73.6%:

| Change, cumulative | Refusals at a mean of 64% | At 69% | At 71% |
|---|---|---|---|
| Before | 810 | | |
| A master that makes room says so in its answers, with the new sweep | 0 | 3,366 | |
| A target accepts up to 97.5% of its watermark, and 1.5% below the source | | 1,000 | |
| Close to a refusal, busy groups are shed at once | | 292 | |
| And groups in a cooldown | | 0 | 1,722 |
| The search for groups has its own budget; a target that declines is skipped | | 0 | 0 |

The cooldown was the surprise. Each group that a remote client filled was offered to that client for affinity, which
declined for its stale share, and a decline started a cooldown. Other seeds then showed that a node must decide again
when it regrows after shedding, and that a pause after 32 declines must start short (8 ms, doubling). Ending that pause on
each new decision made the simulator exchange offers forever in three of 2,000 seeds. In the end 11 of 12 seeds had no
refusal at 71%. The twelfth never finished its fill; the two earlier such cases that I examined were a node at its
requester limit.

A change to the group index's order then made the test's seed fail, with 256 refusals. The weakness was older: a node whose
first offers were declined, when all were equally full, ran into its watermark during a pause of 64 ms. A pause now ends when the
node is 1% fuller than at any declined offer, which can happen only a few times without a move. Seeds 1 to 126 with refusals:
1 before the index changed, 7 after, and none with this rule. In 33 others, with every version, the fill never finishes; in the
seven that I examined one node's own locks exceed its requester limit, which no shedding can help.

## The sweep

Under pressure the sweep searched 65,536 buckets in each interval, and again after any find, so a node above its shed
watermark never rested. That, not the idle pass, is my guess for an idle daemon's 6% of a core, which I could not
reproduce without pressure. Each find now pays for 64 more buckets. An idle node makes one pass at 512 buckets a second
and stops. With 625,000 opaque resources a node, an idle daemon on a busy machine used 0.58% of a core before and 0.50%
after, against 0.38% for a nearly empty one; all three include two status requests a second. Slices went from 256
buckets to 64; I did not measure that by itself. My first version stopped on the time since the last request, and the
simulator found a group that it never freed.

## Ten times the resources

96 virtual nodes, with caps and resources scaled down together:

| Names, scale | Mean use | Highest requester use (limit 68%) | Refusals |
|---|---|---|---|
| Frames, 10 ×, caps of 50 MB and of 25 MB | 61 to 63% | 60%, 59% | None |
| Opaque, 3 ×, caps of 50 MB | 64% | 67% | None; the busiest node sheds all of its groups |
| Opaque, 3 ×, caps of 25 MB | | | The fill never finished |

The refusal at 66% on eight nodes was their admission watermark, which reserves two of eight caps. Opaque names are at
the edge: the busiest node's own records and its directory shards alone come to about 84% of its cap. At 10 × only
half of the hot shots' grants were local, presumably because the fullest nodes decline them.

## Replaced by one budget on each node

The quota, its borrowing between nodes and the cohorts of single files existed because each name without digits was a
group. With fragments ([fragments.md](fragments.md)) a shot is a few groups, whatever its names. All three were deleted. Each
node now has one token bucket in bytes, and affinity is a weighted vote that does not decay. Flat names still move one by one,
at more than the 500 a second that the quota allowed.

A threshold of 8 requests for every group, in place of 2 for the smallest, was tried to save moves. A hot shot's local share
fell from 87% to 31% with small directories and from 90% to 81% with mixed names, so it was dropped.

With alternating users and flat names, the peak rose from 544 to 613 moves a second after an unrelated change of timing. Small
groups got back the old rule that a second return waits 32 times as long. That is damping and no bound: one of three seeds peaks at 828.
