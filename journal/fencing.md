# Leases and fencing

The rules for declaring a node dead were replaced by [failure-detector.md](failure-detector.md).

**Problem.** A dead node's locks may be released only when its applications have stopped, within 8 s of a silent
failure, while a 3 s stall, an election or a minute without quorum must evict nobody.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where fence devices are configured | On every node; on the fenced node | On the fenced node, sent with its join. Adding a node then edits no other file. The price is that voters store all credentials |
| What the log holds | Commands; results | Results. The shard assignment then runs only on the coordinator, and the same small change goes to the members. The whole view would be about 200 KB for each of 1,000 members at every change (estimated) |
| Batching | A timer for each kind of event; one change in flight | One change in flight. Whatever became due shares the next one. 300 joins in one second take at most 15 views in the simulation |
| Quorum check | One for each renewal; the heartbeat | Raft's heartbeat is the check, so a renewal costs the voters nothing. A member with less than half of its lease triggers one at once |
| Shards while a fence is pending | Rebalance; move only orphans | Only orphans. A moved shard waits for every unfenced member's report, so a join during a failing fence would stop healthy shards |
| New incarnation as evidence of death | Any join with the node number; an echo | The joiner must echo the member's incarnation from the same address. A delayed join, or a second daemon with the same number, would otherwise evict a live node |

## What went wrong

- A restarted coordinator started the agent for a death from an earlier term before the successor's restart proof had
  arrived. When the dead member was its own predecessor, it turned itself off at every start (seeds 35 and 50). It now
  waits one heartbeat, and `restart_timeout` after a restart of the whole cluster.
- "No join while an agent runs" first asked only the members whether they run one. A coordinator need not be a member
  (seed 42), so the voters must have been heard too.
- Stopping all nodes drained the voters down to one, and the stopped cluster then depended on one disk. Voters that
  leave together now stay voters.
- The keys `node` and `incarnation` make ClusterLabs agents print a warning. Removing them broke the local cluster's
  agent for nodes with custom names, so they stay.

## Coordinator CPU

`BenchmarkCoordinator`, 1,000 idle members over TLS, 32-vCPU AMD EPYC guest with a load average above 40, one run each.

| Renewals | Share of a core |
|---|---|
| Each member on its own 1 s timer | 29.0% |
| Aligned to arrive 100 ms before a quorum check | 17.8% |

JSON encoding is the largest remaining item in the profile. A binary encoding of grants was not tried, because the
target of 25% is met.

## Safeguards removed one at a time

| Removed | Caught by, of 300 seeds and the regression seeds |
|---|---|
| Quorum check before a grant | 6 seeds, and the scenario without quorum |
| A new coordinator assumes fresh leases | 121 seeds |
| Drift margin | 10 seeds |
| Lease counted from the send time | 3 seeds |
| Waiting for an earlier coordinator's agent | No seed; `TestSuccessorWaitsForAgentOfEarlierCoordinator` was written for it |
