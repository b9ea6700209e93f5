# Remastering policy

All runs here are on a 32-core VM that other work kept busy, with the compared designs side by side. Counts and
fractions are reliable; latencies only compare within a row group.

## Is it worth having?

`loftlock bench --nodes 8 --resources 2000000 --duration 22s --seed S`, `studio`, seeds 11, 12 and 13. Latency is from
seed 11, the only one that ran on a quiet machine.

| Design | Local grants | Hot shot p50 µs | Daemon cores | Mastery, highest over mean | Shot 90% local after (median; worst) |
|---|---|---|---|---|---|
| Static hashed | 13, 14, 12% | 389 | 1.44 | 1.03, 1.04, 1.04 | never |
| First user, no moves | 16, 16, 16% | 385 | 1.42 | 1.38, 1.51, 1.47 | never |
| Balanced placement, no moves | 13, 15, 13% | 387 | 1.46 | 1.02, 1.02, 1.07 | never |
| Counts by group | 55, 55, 55% | 214 | 1.18 | 1.06, 1.07, 1.11 | 0.87, 0.77, 1.06 s; 1.65 s |
| Counts by group and by parent directory | 56, 57, 57% | 225 | 1.25 | 1.05, 1.06, 1.11 | 0.44, 0.44, 0.50 s; 0.99 s |

I had expected first-user mastery to be mostly local. It is not: the first user of a studio's file is whoever rendered or
cached it, and the traffic comes from others. It is also the only design that is unbalanced.

Counting by parent directory halves the time for a shot to follow its user, with the same number of moves (23 a second
against 22). It costs a table of 1,024 slots and two bytes that were padding. I kept it. The design without it is the
parent of commit 6d45f32.

## Counting

A count for each node and group does not fit in a cell. A weighted majority vote does: one candidate and its lead. A
request of any other node takes three off the lead, so only a node with over 75% of the requests can build one. The lead
is capped at twice the cost of a move, or an old user's history would outlast the new user's first seconds.

The check runs on each request, not on a timer. A scan every few seconds, as in VMS, could not meet 2 s without costing
an idle node CPU time.

## Mistakes that measurements found

| What I did | What happened | Change |
|---|---|---|
| The studio's shots alternated between two nodes every 10 s | That is the `stale-reports` pattern, so after three exchanges the cooldown stopped the moves, as it should. One workload cannot demand both | A studio shot now passes round a team of eight. This changed the benchmark, not the policy: a real pair that alternates every 10 s will be damped |
| Affinity budget of 180 a second, burst 3,000 | The studio makes 2.75 moves a second on each node, 264 at 96 nodes. On 96 machines a shot took 3.5 s | 380 a second, burst 1,100; the same bound over 10 s |
| Own clients limited to 65% of the admission watermark | Nodes differ fourfold; the busiest was refused with half of its cap free | 80% |
| A target accepts groups only below 95% of its shed watermark | With the cluster at 67% and the watermark at 69%, nobody accepted. Two nodes filled to 78% and refused 154,000 requests | The shed level follows the mean |
| A rebuild is welcome up to the shed level | In that nearly full cluster the main holder took groups up to its admission watermark, and refused 445 of its own requests | 95% of the level |
| The shed level alone | The mean is a second old while a cluster fills, so nobody accepted yet: 2,416 refusals. Deciding on each growth of 0.4% of the cap, not four times a second, left 1,629 | The offer carries the source's fill, and a node 3% emptier accepts: 0 refusals in one run on a loaded machine. I took that for a fix, but on a quieter one the clients fill faster, and two runs had 1,871 and 1,622 while taking their held locks. The daemon now pauses a pipelining client while shedding makes progress: 0 refusals in three runs |
| Refusing own clients 3% before other nodes' requests | It made a node's capacity depend on its buffers at that moment, and broke the test that churn strands no memory | Reverted |
| Balancing a tenth of the excess each second | A 3-million skew leveled in 26.5 s, but at 678 moves a second | A sixteenth |
| Two random candidates, each the first eligible node after a random index | The node after a run of full nodes won 63% of draws against a much emptier one | Random probes first |

## Brakes

`stale-reports`, 12 nodes, 90 s, load reports up to 60 s old:

| Policy | Moves a second: highest, last 10 s | Local grants | Daemon cores |
|---|---|---|---|
| No brakes (`undamped`) | 294, 129 | 82% | 1.02 |
| Shipped | 59, 8.5 | 51% | 1.21 |
| No moves | 0, 0 | 9% | 1.59 |

Without brakes the rate does not fall, and at 96 nodes it would be about 2,300 a second. But a move is so cheap that
following even a 250 ms alternation gives more local grants and uses less CPU time here. The brakes buy a bound, not
speed. I kept them because the stability target asks for that bound, and because each move freezes a group for two round trips, which on
a real network is a latency outlier for every other user of the group.

With `--fill 0.6` as well, where affinity pulls groups toward nodes that memory pushes them away from, the shipped policy
fell from 54 to 28 moves a second in 60 s, and the one without brakes from 140 to 104. Both had refusals (4,149 and
1,798), none of them during the measured traffic. With the pause of pipelining clients the shipped policy still had 987
while it took its held locks: at 12 nodes that fill is within 6% of the admission watermark, and the mean is a minute old.

## The naive policies

They began as options of the configuration, with conditionals in placement and the engine. They are now variants of
`placement.Policy` in `placement/experiment`, and `bench` starts its daemons through a hidden command to run one. I
considered a table of tuning parameters instead, but the memory-blind rebuild and the delayed reports are behavior, not
values.

## Later work

[migration-quota.md](migration-quota.md) replaced the affinity budget and the exponential pace, and covers joins and the
refusals of a fast fill. [cohorts.md](cohorts.md) covers ungroupable names, which this first design never moved.

## Flat names under alternating users

[move-forecast.md](move-forecast.md) replaced the vote and the cooldown, and solved the following.

`TestAlternatingUsersWithStaleReports/flat` bounds migrations at 600 a second. Seeds 1 and 2 pass, but seeds 3 to 6 peak at 746 to 828 in
the first 25 s. `minMoveCost = 3` gave 421 to 515 on all six. It is not adopted, because its cost in locality has not been measured.
