# The fault matrix

## Problem

In b52b25e, one faulty node could get most of the cluster fenced or stop the service for as long as its fault lasted, and every
test passed. The tests could not have found that. Their network faults were TCP proxies, which lose no packet and refuse no
connection. They restarted a daemon only after its fault had ended. The black-box test accepted a second fenced node.

## Design

| Question | Options | Choice |
|---|---|---|
| Network | Proxies; namespaces with nftables | Namespaces. Drops are in the bridge, so that the sender's TCP gets no local error. Rejections are in the node's own firewall |
| Clients | Goroutines of the test; a process on each node | Processes. A daemon rejoins without a fence only once its predecessor's clients have exited, and the crash loops take that path |
| Checker | A new one; `lab/history` | `lab/history` for the promises, and new checks of fences and waits |
| Waits | A closed loop; an open loop on unused resources | The open loop. With a dead coordinator, the closed loop waited 0.2 s in one cell and the open loop 8.1 s, because no contended resource was on that node |
| Timeouts | Shortened; the defaults | The defaults. The 1,131 cells take 40 minutes, 24 at a time, and 193 CPU minutes |

## Results

All runs shared 32 cores with other work, at load averages of about 50 to 400. Each cell ran once, so a cell whose outcome depends
on timing can differ in another run.

| | b52b25e | 67da8d4 |
|---|---|---|
| Cells that fail, of 1,131 | 184 | 0 |
| Cells in which a healthy node is fenced or exits | 91, with up to 5 of 8 such nodes | 0 |
| Cells over their wait limit | 136 | 0 |
| Longest wait, one faulty node: `agent`; `lease` | 28.7 s; until the fault ends | 15.47 s (limit 15.5); 8.0 s |
| Longest wait, broken or lossy links: `agent`; `lease` | Until the fault ends | 13.3 s; 15.0 s |
| Longest wait, several failed nodes | Until the fault ends | 24.4 s |
| Checked grants; violations of the other promises | 3.4 million; 0 | 3.5 million; 0 |

| Fault of b52b25e | A cell that shows it |
|---|---|
| One refused connection is final | `reset-outbound-all-brief/coordinator/alone/lease`: 5 healthy nodes lost |
| No other voter is asked | `drop-both-members/coordinator/alone/agent`: all 4 non-voters fenced |
| A crash loop restarts the recovery | `crash-loop-joined/member/alone/lease`: 24 removals, and a wait until the loop ended |
| A stalling coordinator extends deadlines without bound | `stall-1050-150/coordinator/death/lease`: a wait until the stalls ended |
| Packet loss evicts the wrong end | `loss25-both-all/coordinator/death/lease`: 2 healthy nodes fenced |
| `fence ack` admits a stale join | `fence-ack-after-restart/member/alone/agent`: 28.7 s after the acknowledgement |

| Further runs | Cells | Failed |
|---|---|---|
| b96c4b5, the new failure detector with the old engine | 1,023, all at that time | 1, by the first mistake below |
| 0cfc870, `-voters 3 -seed 2` | The first 409 | 0 |
| 9bb9e59, `-seed 4`: subsets, loss and flapping | The first 60 | 0 |

A sample ran on nine separate machines, with 35ffbbf, `TestOneMachine` and `TestCollectedHistory`. One voter in turn lost its links to
the non-voters, lost 30% of its packets, stalled for 1.1 s of every 1.3, and crashed after each join. Only that node was fenced, 7 times.
The longest wait was 10.8 s, and 15,177 grants had no violation.

## Open observations

- **I do not know why `reset-outbound-all/member/alone/agent` took 15.47 s.** It passed, so its logs were deleted. On 9bb9e59 it
  took 6.4 s, and the five other cells of that fault without a death took 3.8 to 7.7 s.
- A node that is stopped for 4 s of every 4.2, or whose links to the non-voters are down for 6 s of every 7, is often not
  removed. No single wait is near the limit, but waits of 4 to 7 s recur for as long as the fault lasts.

## Mistakes in the test

- A client's session began after its connection. On a loaded machine that was once after its daemon's exit, so its loss had no
  cause in the history. The session now begins before the connection.
- A client's wait for the cluster's first start counted as a wait. That failed four cells of b52b25e, which were run again after the
  correction. The run of 67da8d4 precedes the correction, so its waits can be too long, and not too short.
- The test ran in a mount namespace of its own, so that it would leave no mount behind. That kept copies of other tests' FUSE
  mounts, whose cleanup then hung. It no longer creates one, and the faulty disk aborts its connection.
- Clients that use every link make a broken one easy to attribute. The `-idle` rows were added for that reason.

## Every cell

Each entry is b52b25e → 67da8d4, with seed 1. The number is the longest wait in seconds of a healthy node, for a free lock or for a
dead node's. The letters say who was fenced: F is the faulty node, P the other end of a single broken link, D the nodes that were
made to die, and H healthy nodes (fenced or exited), with their count. Bold is a failure. A fault ends 10 s after its limit, so a wait
that is that long was ended by the test.

### `agent` fencing

| Fault | Coordinator, alone | Coordinator, death | Voter, alone | Voter, death | Member, alone | Member, death |
|---|---|---|---|---|---|---|
| crash | F 14 → F 1 | FD 11 → FD 6 | F 2 → F 0 | FD 6 → FD 7 | F 2 → F 1 | FD 6 → FD 6 |
| crash-loop-joined | F 15 → F 1 | FD 6 → FD 6 | F 1 → F 1 | FD 6 → FD 6 | F 1 → F 1 | FD 7 → FD 7 |
| crash-loop-joined-10ms | F 8 → F 1 | FD 8 → FD 7 | F 7 → F 1 | FD 7 → FD 6 | F 3 → F 2 | FD 6 → FD 6 |
| crash-loop-joined-2s | F 0 → F 1 | FD 6 → FD 6 | F 0 → F 1 | FD 6 → FD 6 | F 6 → F 1 | FD 6 → FD 6 |
| crash-loop-started | F 6 → F 1 | FD 6 → FD 8 | F 4 → F 1 | FD 15 → FD 6 | F 1 → F 0 | FD 15 → FD 6 |
| crash-loop-started-10ms | F 2 → F 1 | FD 6 → FD 6 | F 2 → F 1 | FD 6 → FD 6 | F 1 → F 1 | FD 6 → FD 6 |
| crash-loop-started-2s | F 1 → F 1 | FD 9 → FD 6 | F 6 → F 1 | FD 11 → FD 6 | F 6 → F 1 | FD 7 → FD 6 |
| crash-loop-started-50ms | F 5 → F 1 | FD 6 → FD 6 | F 3 → F 1 | FD 10 → FD 6 | F 10 → F 1 | FD 9 → FD 6 |
| disk-error | 0 → 0 | D 6 → D 6 | 0 → 1 | D 8 → D 6 | 0 → 2 | D 6 → D 6 |
| disk-full | 8 → 0 | D 7 → D 6 | 2 → 0 | D 7 → D 6 | 10 → 0 | D 7 → D 6 |
| disk-slow-2s | 0 → 0 | D 10 → D 9 | 0 → 0 | D 6 → D 6 | 0 → 1 | D 6 → D 7 |
| disk-slow-300ms | 0 → 0 | D 9 → D 8 | 0 → 0 | D 6 → D 6 | 0 → 0 | D 6 → D 6 |
| disk-stall | 0 → 0 | D 7 → D 6 | 0 → 1 | D 6 → D 6 | 1 → 0 | D 7 → D 6 |
| drop-both-all | F 6 → F 7 | FD 11 → FD 11 | F 6 → F 6 | FD 6 → FD 6 | F 6 → F 6 | FD 6 → FD 6 |
| drop-both-all-brief | 5 → 0 | D 6 → D 6 | 1 → 1 | D 6 → D 6 | 1 → 1 | D 6 → D 6 |
| drop-both-all-flap-1000-1000 | 2 → 2 | D 6 → D 6 | 2 → 2 | D 8 → D 8 | 2 → 2 | D 7 → D 6 |
| drop-both-all-flap-3000-1000 | 9 → F 4 | D 13 → FD 6 | 3 → 4 | D 14 → FD 9 | 13 → 4 | D 7 → FD 7 |
| drop-both-all-flap-5000-2000 | 10 → F 6 | FD 7 → FD 6 | F 6 → F 5 | FD 6 → FD 6 | F 6 → F 10 | FD 6 → FD 6 |
| drop-both-all-flap-8000-5000 | F 10 → F 8 | FD 11 → FD 10 | F 6 → F 6 | FD 11 → FD 12 | F 6 → F 6 | FD 8 → FD 10 |
| drop-both-members | **H4 21** → F 9 | **DH4 39** → FD 15 | F 10 → F 10 | FD 10 → FD 11 | F 9 → F 10 | FD 13 → FD 10 |
| drop-both-members-flap-6000-1000 | **H4 6** → F 6 | **DH3 6** → FD 10 | 6 → F 6 | **DH1 9** → FD 9 | 7 → F 6 | **DH1 13** → FD 6 |
| drop-both-members-idle | **H4 22** → F 6 | **DH3 38** → FD 6 | **H1 5** → F 11 | **FDH1 14** → FD 9 | **H1 9** → F 12 | FD 10 → FD 9 |
| drop-both-one-voter-flap-6000-300 | P 6 → F 9 | PD 10 → FD 7 | F 10 → P 1 | PD 15 → FD 7 | F 8 → F 13 | FD 10 → FD 15 |
| drop-both-two-nodes | **H2 22** → F 6 | **DH2 32** → FD 8 | F 10 → F 9 | FD 11 → FD 10 | F 10 → F 10 | FD 10 → FD 9 |
| drop-both-two-nodes-flap-9000-2000 | **H2 5** → F 8 | **DH2 6** → FD 10 | F 8 → F 2 | FD 9 → FD 10 | F 8 → F 8 | FD 10 → FD 8 |
| drop-both-two-nodes-idle | **H2 22** → F 7 | **DH2 32** → FD 6 | **H2 14** → F 11 | **DH1 10** → FD 8 | **H1 9** → F 10 | **FDH1 15** → FD 12 |
| drop-both-voters-flap-2000-500 | 7 → F 5 | D 9 → FD 8 | F 6 → F 5 | D 8 → FD 12 | 6 → F 7 | FD 12 → FD 8 |
| drop-inbound-all | F 9 → F 7 | FD 11 → FD 10 | F 7 → F 6 | FD 8 → FD 8 | F 7 → F 7 | FD 7 → FD 7 |
| drop-inbound-all-brief | 3 → 1 | D 6 → D 6 | 0 → 2 | D 6 → D 6 | 1 → 1 | D 6 → D 7 |
| drop-inbound-coordinator |  |  | F 3 → P 10 | FD 6 → FD 10 | F 2 → F 7 | FD 7 → FD 10 |
| drop-inbound-one-voter | P 9 → P 3 | PD 9 → PD 6 | F 9 → F 12 | FD 10 → FD 10 | F 9 → F 11 | FD 10 → FD 11 |
| drop-large-both-all | F 3 → F 4 | FD 7 → FD 8 | F 5 → F 2 | FD 8 → FD 6 | F 1 → F 1 | FD 6 → FD 6 |
| drop-new-both-all | 9 → 0 | D 7 → D 6 | 9 → 0 | D 6 → D 6 | 1 → 1 | D 6 → D 6 |
| drop-outbound-all | F 7 → F 8 | FD 8 → FD 7 | F 9 → F 6 | FD 7 → FD 6 | F 5 → F 5 | FD 8 → FD 6 |
| drop-outbound-all-brief | 1 → 1 | D 6 → D 7 | 9 → 1 | D 6 → D 6 | 0 → 0 | D 6 → D 6 |
| drop-outbound-non-coordinators |  |  | F 10 → F 10 | FD 10 → FD 11 | F 10 → F 11 | FD 11 → FD 10 |
| drop-outbound-one-member | P 8 → P 9 | PD 12 → PD 10 | P 10 → P 10 | PD 11 → PD 9 | P 11 → P 12 | FD 22 → FD 13 |
| drop-outbound-voters | F 9 → F 7 | FD 10 → FD 12 | F 8 → F 4 | FD 6 → FD 7 | F 10 → F 6 | FD 6 → FD 6 |
| fence-ack-after-restart | **D 26** → D 1 |  | **D 26** → D 1 |  | **D 29** → D 0 |  |
| loss15-both-all | 1 → 1 | D 6 → D 7 | 0 → 1 | D 6 → D 6 | 2 → 2 | D 6 → D 7 |
| loss25-both-all | 2 → 2 | D 10 → FD 10 | 1 → 3 | D 7 → D 8 | 4 → 4 | FD 7 → D 7 |
| loss30-both-all | **H2 7** → F 4 | FD 10 → D 14 | 4 → 3 | D 7 → FD 8 | 4 → 3 | FD 13 → D 13 |
| loss40-inbound-all | 4 → 3 | D 9 → D 10 | 4 → 2 | D 8 → D 8 | 3 → 2 | D 7 → D 7 |
| loss40-outbound-all | 5 → 2 | D 15 → D 10 | 3 → 5 | D 9 → D 6 | 5 → 9 | D 7 → D 9 |
| loss5-both-all | 2 → 0 | D 7 → D 6 | 4 → 0 | D 6 → D 6 | 0 → 0 | D 8 → D 7 |
| loss50-both-all | **19** → F 13 | FD 9 → FD 12 | F 8 → F 10 | **FD 38** → FD 15 | F 16 → F 9 | FD 9 → FD 12 |
| loss50-both-members | **H3 25** → F 8 | **DH4 34** → FD 11 | **H3 11** → F 10 | **DH3 20** → FD 15 | F 9 → F 11 | **FDH2 15** → FD 12 |
| loss50-both-two-nodes | **H2 15** → F 3 | **DH2 24** → FD 10 | F 8 → F 2 | **DH2 12** → FD 9 | F 10 → F 10 | FD 15 → FD 17 |
| none | 2 → 0 | D 6 → D 6 | 0 → 0 | D 6 → D 7 | 0 → 1 | D 7 → D 6 |
| power-loss | D 8 → D 8 | D2 14 → D2 8 | D 6 → D 6 | D2 7 → D2 11 | D 6 → D 6 | D2 6 → D2 6 |
| reboot | F 4 → F 3 | FD 14 → FD 8 | F 3 → F 3 | FD 9 → FD 7 | F 3 → F 4 | FD 6 → FD 6 |
| reboot-loop-joined | **F 21** → F 3 | FD 20 → FD 6 | **F 21** → F 3 | FD 13 → FD 7 | F 10 → F 4 | FD 22 → FD 7 |
| reject-both-all | F 6 → F 5 | FD 13 → FD 8 | F 8 → F 3 | FD 6 → FD 6 | F 6 → F 5 | FD 7 → FD 6 |
| reject-both-all-brief | 1 → 0 | D 6 → D 6 | 1 → 1 | D 6 → D 7 | 1 → 1 | D 6 → D 7 |
| reject-both-non-coordinators |  |  | F 10 → F 11 | FD 11 → FD 10 | F 11 → F 10 | FD 24 → FD 12 |
| reject-both-one-member | P 5 → P 2 | PD 20 → PD 7 | P 9 → P 9 | PD 11 → PD 8 | P 10 → P 8 | PD 10 → PD 13 |
| reject-both-voters | F 3 → F 7 | FD 6 → FD 6 | F 6 → F 7 | FD 9 → FD 8 | F 11 → F 2 | FD 8 → FD 8 |
| reject-inbound-all | F 4 → F 8 | FD 6 → FD 13 | F 2 → F 6 | FD 8 → FD 7 | F 5 → F 6 | FD 7 → FD 8 |
| reject-inbound-all-brief | 4 → 0 | D 12 → D 8 | 1 → 0 | D 10 → D 6 | 3 → 1 | D 6 → D 6 |
| reject-inbound-members | **H4 32** → F 9 | **DH4 38** → FD 10 | F 10 → F 10 | FD 10 → FD 11 | F 10 → F 10 | FD 10 → FD 11 |
| reject-inbound-two-nodes | **H2 22** → F 7 | **DH2 39** → FD 6 | F 10 → F 8 | FD 12 → FD 11 | **FH1 10** → F 9 | FD 10 → FD 12 |
| reject-outbound-all | F 9 → F 7 | FD 11 → FD 11 | F 6 → F 6 | FD 14 → FD 12 | F 6 → F 6 | FD 6 → FD 6 |
| reject-outbound-all-brief | 6 → 1 | D 6 → D 6 | 1 → 1 | D 6 → D 6 | 2 → 1 | D 14 → D 6 |
| reject-outbound-coordinator |  |  | F 4 → P 7 | FD 10 → PD 10 | F 8 → F 4 | FD 8 → FD 9 |
| reject-outbound-one-voter | P 2 → F 9 | PD 6 → PD 6 | P 10 → P 13 | PD 22 → FD 11 | F 10 → F 11 | FD 10 → FD 13 |
| reset-both-all | F 6 → F 1 | FD 12 → FD 8 | F 1 → F 1 | FD 6 → FD 6 | F 0 → F 1 | FD 6 → FD 6 |
| reset-both-all-brief | **H5 4** → F 1 | FD 7 → FD 8 | F 1 → F 1 | FD 8 → FD 6 | F 0 → F 0 | FD 6 → FD 6 |
| reset-both-all-flap-700-2000 | **FH4 7** → F 1 | FD 8 → FD 8 | F 1 → F 1 | FD 6 → FD 6 | F 2 → F 1 | FD 6 → FD 6 |
| reset-both-coordinator |  |  | F 1 → F 6 | FD 6 → PD 10 | F 1 → F 7 | FD 6 → FD 9 |
| reset-both-members-brief | **H4 1** → 1 | **DH4 6** → D 8 | 1 → 0 | D 6 → D 6 | 2 → 1 | D 8 → D 9 |
| reset-both-one-voter | P 3 → P 8 | PD 6 → PD 17 | F 13 → F 11 | PD 10 → FD 8 | F 10 → F 10 | FD 13 → FD 11 |
| reset-both-voters-brief | F 1 → F 2 | FD 9 → FD 7 | F 1 → F 1 | FD 6 → FD 6 | F 0 → F 0 | FD 6 → FD 6 |
| reset-inbound-all | F 1 → F 0 | FD 6 → FD 6 | F 0 → F 1 | FD 9 → FD 6 | F 2 → F 1 | FD 8 → FD 6 |
| reset-inbound-all-brief | F 2 → F 0 | D 6 → FD 6 | F 0 → F 2 | FD 10 → FD 6 | F 13 → F 0 | FD 6 → FD 6 |
| reset-inbound-non-coordinators |  |  | F 10 → F 10 | FD 12 → FD 10 | F 10 → F 11 | FD 11 → FD 11 |
| reset-inbound-one-member | P 5 → P 1 | PD 9 → PD 8 | P 10 → P 12 | PD 10 → PD 10 | F 10 → F 11 | PD 10 → PD 13 |
| reset-inbound-voters | F 2 → F 0 | FD 6 → FD 6 | F 2 → F 0 | FD 6 → FD 7 | F 1 → F 1 | FD 6 → FD 6 |
| reset-new-both-all | 0 → 1 | D 5 → D 7 | 0 → 0 | D 6 → D 6 | 10 → 1 | D 6 → D 6 |
| reset-outbound-all | F 8 → F 8 | FD 9 → FD 8 | F 4 → F 7 | FD 6 → FD 6 | F 7 → F 15 | FD 7 → FD 7 |
| reset-outbound-all-brief | 8 → 1 | **DH4 10** → D 9 | 8 → 1 | D 7 → D 6 | 1 → 0 | D 6 → D 6 |
| reset-outbound-members | **H4 26** → F 7 | **DH4 45** → FD 6 | F 15 → F 10 | FD 10 → FD 11 | F 9 → F 10 | FD 23 → FD 11 |
| reset-outbound-two-nodes | **H2 27** → F 0 | **DH2 40** → FD 9 | F 10 → F 10 | **FDH1 10** → FD 11 | F 10 → F 9 | FD 23 → FD 14 |
| stall | F 9 → F 8 | FD 8 → FD 8 | F 6 → F 5 | FD 21 → FD 8 | F 6 → F 6 | FD 6 → FD 6 |
| stall-1050-150 | 1 → 1 | **D 40** → D 8 | 1 → 1 | D 8 → D 6 | 1 → 1 | D 7 → D 7 |
| stall-1100-200 | 1 → 1 | D 7 → D 8 | 1 → 1 | D 6 → D 7 | 2 → 4 | D 7 → D 7 |
| stall-1400-100 | 10 → 1 | **D 41** → D 7 | 1 → 1 | D 6 → D 6 | 1 → 1 | D 8 → D 6 |
| stall-2000-500 | 4 → 2 | D 8 → D 9 | 2 → 2 | D 8 → D 8 | 2 → 12 | D 6 → D 7 |
| stall-300-20 | 0 → 1 | D 6 → D 6 | 7 → 0 | D 7 → D 7 | 0 → 2 | D 6 → D 6 |
| stall-3000-3000 | 3 → 3 | D 9 → D 9 | 3 → 3 | D 7 → D 7 | 3 → 3 | D 8 → D 8 |
| stall-4000-200 | 4 → F 4 | D 9 → FD 6 | F 7 → 4 | D 9 → FD 10 | 4 → 4 | D 8 → FD 7 |
| stall-5200-1000 | F 6 → F 7 | FD 7 → FD 6 | F 10 → F 6 | FD 9 → FD 8 | 5 → F 6 | FD 22 → FD 7 |
| stall-700-100 | 1 → 1 | D 7 → D 8 | 1 → 1 | D 8 → D 6 | 0 → 1 | D 6 → D 6 |
| stall-7000-2000 | F 7 → F 7 | FD 6 → FD 7 | F 6 → F 6 | FD 7 → FD 7 | F 6 → F 6 | FD 15 → FD 10 |
| stall-brief | 3 → 3 | D 7 → D 6 | 3 → 3 | D 6 → D 6 | 4 → 3 | D 15 → D 9 |
| stall-loop-joined | F 7 → F 7 | FD 8 → FD 8 | F 6 → F 7 | FD 9 → FD 9 | F 6 → F 7 | FD 7 → FD 7 |
| third-partition | D4 8 → D4 8 |  | D4 8 → D4 6 |  | D4 8 → D4 6 |  |
| third-power-loss | D4 8 → D4 8 |  | D4 6 → D4 6 |  | D4 6 → D4 6 |  |
| throttle-both-all | F 9 → F 8 | FD 14 → FD 12 | F 8 → F 11 | FD 12 → FD 6 | F 8 → F 13 | FD 7 → FD 10 |

### `lease` fencing

| Fault | Coordinator, alone | Coordinator, death | Voter, alone | Voter, death | Member, alone | Member, death |
|---|---|---|---|---|---|---|
| crash | F 1 → F 1 | FD 9 → FD 9 | F 4 → F 0 | FD 6 → FD 6 | F 1 → F 0 | FD 6 → FD 6 |
| crash-loop-joined | **F 31** → F 1 | **FD 44** → FD 5 | **F 32** → F 1 | **FD 49** → FD 6 | **F 32** → F 1 | **FD 48** → FD 5 |
| crash-loop-joined-10ms | **F 30** → F 1 | **FD 51** → FD 8 | **F 32** → F 1 | **FD 44** → FD 6 | **F 31** → F 1 | **FD 48** → FD 6 |
| crash-loop-joined-2s | F 1 → F 1 | FD 12 → FD 6 | F 5 → F 1 | FD 6 → FD 6 | F 1 → F 1 | FD 6 → FD 5 |
| crash-loop-started | F 6 → F 6 | FD 12 → FD 6 | F 13 → F 5 | FD 9 → FD 8 | F 6 → F 6 | FD 5 → FD 6 |
| crash-loop-started-10ms | F 9 → F 6 | FD 9 → FD 6 | F 5 → F 5 | FD 11 → FD 6 | F 6 → F 2 | FD 11 → FD 6 |
| crash-loop-started-2s | F 1 → F 1 | FD 7 → FD 6 | F 3 → F 1 | FD 5 → FD 5 | F 2 → F 1 | FD 5 → FD 5 |
| crash-loop-started-50ms | **F 27** → F 1 | **FD 44** → FD 7 | **F 30** → F 1 | FD 27 → FD 6 | F 14 → F 1 | FD 17 → FD 6 |
| disk-error | 0 → 1 | D 8 → D 8 | 8 → 2 | D 8 → D 5 | 0 → 0 | D 6 → D 6 |
| disk-full | 2 → 0 | D 6 → D 6 | 1 → 1 | D 6 → D 6 | 0 → 0 | D 6 → D 6 |
| disk-slow-2s | 0 → 0 | D 6 → D 6 | 4 → 0 | D 6 → D 6 | 4 → 0 | D 10 → D 6 |
| disk-slow-300ms | 0 → 0 | D 7 → D 7 | 10 → 0 | D 6 → D 6 | 9 → 1 | D 6 → D 5 |
| disk-stall | 9 → 1 | D 6 → D 6 | 0 → 0 | D 6 → D 6 | 4 → 0 | D 6 → D 6 |
| drop-both-all | F 6 → F 7 | FD 10 → FD 12 | F 5 → F 6 | FD 5 → FD 5 | F 5 → F 5 | FD 6 → FD 6 |
| drop-both-all-brief | 5 → 1 | D 6 → D 6 | 9 → 0 | D 5 → D 6 | 0 → 0 | D 6 → D 6 |
| drop-both-all-flap-1000-1000 | 2 → 2 | D 11 → D 7 | 21 → 2 | D 6 → D 6 | 12 → 2 | D 9 → D 6 |
| drop-both-all-flap-3000-1000 | 4 → F 5 | D 8 → D 7 | 3 → F 5 | D 6 → FD 7 | 11 → 4 | D 12 → FD 6 |
| drop-both-all-flap-5000-2000 | F 6 → F 5 | FD 8 → FD 7 | F 6 → F 6 | FD 6 → FD 6 | F 5 → F 7 | FD 12 → FD 8 |
| drop-both-all-flap-8000-5000 | F 7 → F 7 | FD 10 → FD 10 | F 6 → F 6 | FD 9 → FD 10 | F 6 → F 6 | FD 5 → FD 7 |
| drop-both-members | **H4 36** → F 10 | **DH4 47** → FD 12 | **FH1 32** → F 11 | **FD 42** → FD 11 | **F 34** → F 10 | **FD 42** → FD 13 |
| drop-both-members-flap-6000-1000 | **H4 7** → F 6 | **DH4 6** → FD 6 | 7 → 7 | D 6 → FD 6 | 10 → F 7 | D 7 → D 6 |
| drop-both-members-idle | **H4 34** → F 4 | **DH4 38** → FD 10 | **H1 9** → F 13 | **FDH1 41** → FD 9 | **H1 9** → F 12 | **DH1 9** → FD 13 |
| drop-both-one-voter-flap-6000-300 | P 2 → P 5 | PD 6 → FD 6 | P 13 → F 12 | **PD 33** → PD 15 | F 24 → F 13 | FD 25 → FD 12 |
| drop-both-two-nodes | **H2 37** → F 7 | **DH2 39** → FD 11 | **F 36** → F 8 | **FDH1 40** → FD 12 | **F 33** → F 5 | **FD 46** → FD 9 |
| drop-both-two-nodes-flap-9000-2000 | **H2 9** → F 9 | **DH2 10** → FD 10 | F 9 → F 10 | FD 21 → FD 9 | F 9 → F 8 | FD 21 → FD 6 |
| drop-both-two-nodes-idle | **H2 32** → F 1 | **DH2 43** → FD 12 | **H1 9** → F 7 | **DH1 9** → FD 9 | **H1 9** → F 13 | **FDH1 33** → FD 10 |
| drop-both-voters-flap-2000-500 | F 6 → F 6 | FD 8 → FD 12 | 7 → F 5 | D 8 → FD 8 | 7 → F 5 | FD 14 → FD 10 |
| drop-inbound-all | F 8 → F 8 | FD 7 → FD 7 | F 6 → F 6 | FD 17 → FD 6 | F 6 → F 6 | FD 12 → FD 12 |
| drop-inbound-all-brief | 7 → 1 | D 6 → D 5 | 6 → 1 | D 6 → D 6 | 13 → 3 | D 6 → D 5 |
| drop-inbound-coordinator |  |  | F 7 → P 11 | FD 5 → FD 11 | F 0 → F 3 | FD 12 → FD 12 |
| drop-inbound-one-voter | P 0 → F 5 | PD 5 → FD 10 | **F 32** → P 6 | **PD 40** → PD 13 | **F 32** → F 10 | **FD 42** → FD 12 |
| drop-large-both-all | F 3 → F 2 | FD 7 → FD 7 | F 0 → F 1 | FD 6 → FD 6 | F 0 → F 1 | FD 6 → FD 5 |
| drop-new-both-all | 5 → 1 | D 5 → D 5 | 4 → 0 | D 6 → D 5 | 5 → 0 | D 6 → D 6 |
| drop-outbound-all | F 9 → F 7 | FD 14 → FD 11 | F 6 → F 5 | FD 8 → FD 9 | F 5 → F 5 | FD 10 → FD 10 |
| drop-outbound-all-brief | 1 → 1 | D 6 → D 6 | 5 → 1 | D 6 → D 6 | 0 → 1 | D 5 → D 5 |
| drop-outbound-non-coordinators |  |  | **F 35** → F 11 | **FD 45** → FD 11 | **F 38** → F 11 | **FD 46** → FD 10 |
| drop-outbound-one-member | P 16 → P 11 | PD 5 → PD 8 | **P 34** → P 11 | **PD 42** → FD 13 | **F 34** → F 12 | **FD 42** → FD 13 |
| drop-outbound-voters | F 7 → F 7 | FD 8 → FD 7 | F 4 → F 5 | FD 9 → FD 9 | F 6 → F 4 | FD 6 → FD 5 |
| loss15-both-all | 2 → 3 | D 7 → D 6 | 3 → 1 | D 6 → D 5 | 16 → 2 | D 5 → D 5 |
| loss25-both-all | **H1 9** → 4 | **DH2 7** → D 7 | 10 → 6 | D 8 → D 8 | F 5 → 2 | D 7 → D 6 |
| loss30-both-all | **H1 12** → F 7 | D 16 → FD 24 | F 10 → F 11 | D 14 → D 7 | F 7 → 6 | D 7 → FD 13 |
| loss40-inbound-all | 5 → 3 | D 6 → D 6 | 2 → 4 | D 6 → D 11 | 3 → 3 | D 7 → D 6 |
| loss40-outbound-all | 4 → 2 | D 10 → D 12 | 3 → 5 | D 6 → D 9 | 2 → 1 | D 10 → D 6 |
| loss5-both-all | 0 → 0 | D 6 → D 6 | 1 → 1 | D 5 → D 6 | 1 → 1 | D 5 → D 6 |
| loss50-both-all | F 8 → F 9 | FD 18 → FD 13 | F 6 → F 8 | FD 9 → FD 12 | F 12 → F 15 | FD 9 → FD 10 |
| loss50-both-members | **H4 32** → F 9 | **DH4 39** → FD 11 | **H3 25** → F 11 | **FDH1 43** → FD 17 | **F 28** → F 6 | **FD 41** → FD 13 |
| loss50-both-two-nodes | **H2 28** → F 5 | **DH2 30** → FD 12 | **F 31** → F 13 | **DH2 26** → FD 12 | **F 29** → F 9 | **FDH1 23** → FD 16 |
| none | 0 → 0 | D 7 → D 6 | 7 → 1 | D 6 → D 6 | 0 → 0 | D 5 → D 6 |
| power-loss | D 7 → D 8 | D2 7 → D2 12 | D 5 → D 5 | D2 14 → D2 7 | D 5 → D 8 | D2 6 → D2 6 |
| reboot | F 5 → F 4 | FD 5 → FD 5 | F 3 → F 3 | FD 12 → FD 6 | F 4 → F 3 | FD 6 → FD 5 |
| reboot-loop-joined | **F 32** → F 3 | **FD 47** → FD 7 | **F 31** → F 4 | **FD 46** → FD 7 | **F 32** → F 3 | **FD 48** → FD 6 |
| reject-both-all | F 8 → F 7 | FD 11 → FD 11 | F 7 → F 5 | FD 6 → FD 5 | F 5 → F 5 | FD 9 → FD 7 |
| reject-both-all-brief | 8 → 1 | D 6 → D 6 | 6 → 1 | D 11 → D 6 | 10 → 1 | D 5 → D 6 |
| reject-both-non-coordinators |  |  | **F 36** → F 11 | **FD 44** → FD 10 | **F 36** → F 10 | **FD 47** → FD 12 |
| reject-both-one-member | P 3 → P 10 | PD 6 → PD 7 | **P 34** → P 11 | **PD 40** → PD 13 | **P 37** → P 9 | **FD 45** → FD 14 |
| reject-both-voters | F 7 → F 6 | FD 8 → FD 7 | F 5 → F 4 | FD 6 → FD 6 | F 5 → F 6 | FD 8 → FD 7 |
| reject-inbound-all | F 8 → F 8 | FD 9 → FD 10 | F 9 → F 6 | FD 8 → FD 9 | F 6 → F 6 | FD 9 → FD 9 |
| reject-inbound-all-brief | 1 → 2 | D 6 → D 5 | 0 → 1 | D 6 → D 5 | 6 → 1 | D 6 → D 5 |
| reject-inbound-members | **H4 36** → F 8 | **DH4 46** → FD 10 | **F 36** → F 12 | **FD 44** → FD 11 | **F 36** → F 12 | **FD 40** → FD 11 |
| reject-inbound-two-nodes | **H2 36** → F 7 | **DH2 48** → FD 13 | **FH1 32** → F 11 | **FD 43** → FD 12 | **F 35** → F 8 | **FD 41** → FD 11 |
| reject-outbound-all | F 7 → F 7 | FD 12 → FD 11 | F 5 → F 5 | FD 7 → FD 7 | F 6 → F 5 | FD 6 → FD 6 |
| reject-outbound-all-brief | 9 → 2 | D 6 → D 6 | 15 → 1 | D 7 → D 5 | 1 → 1 | D 6 → D 6 |
| reject-outbound-coordinator |  |  | F 5 → F 4 | FD 5 → FD 10 | F 6 → F 9 | FD 6 → FD 16 |
| reject-outbound-one-voter | P 7 → F 1 | PD 6 → PD 10 | **F 31** → F 12 | **FD 47** → PD 11 | **F 36** → F 9 | **FD 42** → FD 15 |
| reset-both-all | F 7 → F 6 | FD 11 → FD 11 | F 5 → F 5 | FD 6 → FD 5 | F 6 → F 5 | FD 8 → FD 8 |
| reset-both-all-brief | **H5 4** → F 2 | FD 7 → FD 7 | F 1 → F 1 | FD 9 → FD 5 | F 1 → F 1 | FD 6 → FD 6 |
| reset-both-all-flap-700-2000 | F 1 → F 1 | FD 7 → FD 7 | F 13 → F 2 | FD 18 → FD 6 | F 1 → F 3 | FD 9 → FD 6 |
| reset-both-coordinator |  |  | F 1 → F 8 | FD 13 → PD 11 | F 3 → F 6 | FD 8 → FD 6 |
| reset-both-members-brief | **H4 16** → 2 | **DH4 6** → D 6 | 2 → 0 | D 10 → D 6 | 3 → 2 | D 5 → D 6 |
| reset-both-one-voter | P 6 → F 5 | PD 6 → FD 7 | **F 35** → F 12 | **FD 41** → PD 11 | **F 35** → F 11 | **FD 40** → FD 11 |
| reset-both-voters-brief | F 6 → F 2 | FD 7 → FD 8 | F 7 → F 2 | FD 6 → FD 6 | F 6 → F 2 | FD 7 → FD 6 |
| reset-inbound-all | F 6 → F 6 | FD 8 → FD 7 | F 5 → F 5 | FD 7 → FD 6 | F 6 → F 6 | FD 7 → FD 7 |
| reset-inbound-all-brief | F 0 → F 2 | D 8 → FD 6 | F 5 → F 1 | FD 9 → FD 7 | F 7 → F 0 | FD 7 → FD 7 |
| reset-inbound-non-coordinators |  |  | **F 36** → F 10 | **FD 44** → FD 11 | **F 36** → F 11 | **FD 41** → FD 11 |
| reset-inbound-one-member | P 5 → P 8 | PD 5 → PD 10 | P 26 → P 10 | **PD 44** → PD 13 | **F 35** → F 11 | **PD 40** → PD 13 |
| reset-inbound-voters | F 6 → F 6 | FD 10 → FD 8 | F 6 → F 3 | FD 9 → FD 9 | F 5 → F 6 | FD 6 → FD 6 |
| reset-new-both-all | 0 → 1 | D 6 → D 5 | 0 → 1 | D 5 → D 6 | 4 → 1 | D 5 → D 5 |
| reset-outbound-all | F 7 → F 8 | FD 9 → FD 7 | F 6 → F 5 | FD 5 → FD 6 | F 8 → F 4 | FD 5 → FD 7 |
| reset-outbound-all-brief | **H5 1** → 1 | D 11 → D 7 | 1 → 1 | D 6 → D 6 | 2 → 1 | D 7 → D 5 |
| reset-outbound-members | **H4 34** → F 6 | **DH3 42** → FD 9 | **F 46** → F 10 | **FD 44** → FD 10 | **F 35** → F 11 | **FD 46** → FD 10 |
| reset-outbound-two-nodes | **H2 33** → F 6 | **DH2 45** → FD 12 | **F 35** → F 11 | **FD 41** → FD 11 | **F 36** → F 10 | **FD 44** → FD 10 |
| stall | F 7 → F 7 | FD 8 → FD 8 | F 6 → F 5 | FD 10 → FD 9 | F 4 → F 5 | FD 6 → FD 5 |
| stall-1050-150 | 1 → 1 | **D 40** → D 13 | 1 → 1 | D 7 → D 5 | 8 → 1 | D 6 → D 6 |
| stall-1100-200 | 6 → 1 | **D 32** → D 13 | 2 → 1 | D 6 → D 6 | 7 → 1 | D 7 → D 7 |
| stall-1400-100 | 1 → 1 | D 6 → D 12 | 1 → 1 | D 7 → D 7 | 1 → 1 | D 6 → D 6 |
| stall-2000-500 | 2 → 2 | D 9 → D 7 | 18 → 2 | D 5 → D 6 | 2 → 2 | D 6 → D 7 |
| stall-300-20 | 2 → 1 | D 8 → D 7 | 12 → 1 | D 8 → D 6 | 1 → 1 | D 6 → D 5 |
| stall-3000-3000 | 3 → 3 | D 8 → D 8 | 3 → 3 | D 9 → D 9 | 7 → 3 | D 8 → D 8 |
| stall-4000-200 | 4 → F 4 | D 7 → FD 7 | 4 → 4 | D 6 → FD 6 | 4 → F 4 | D 9 → FD 11 |
| stall-5200-1000 | 6 → F 5 | D 5 → FD 7 | F 6 → F 5 | FD 6 → FD 6 | F 5 → F 5 | D 10 → FD 10 |
| stall-700-100 | 3 → 1 | D 7 → D 7 | 8 → 1 | D 6 → D 5 | 1 → 1 | D 6 → D 6 |
| stall-7000-2000 | F 7 → F 7 | FD 11 → FD 10 | F 6 → F 5 | FD 7 → FD 6 | F 6 → F 6 | FD 9 → FD 6 |
| stall-brief | 3 → 3 | D 9 → D 9 | 17 → 3 | D 8 → D 9 | 3 → 3 | D 6 → D 6 |
| stall-loop-joined | F 7 → F 6 | FD 7 → FD 6 | F 7 → F 6 | FD 15 → FD 8 | F 7 → F 6 | FD 11 → FD 12 |
| third-partition | D4 11 → D4 8 |  | D4 7 → D4 6 |  | D4 13 → D4 5 |  |
| third-power-loss | D4 9 → D4 8 |  | D4 6 → D4 6 |  | D4 6 → D4 6 |  |
| throttle-both-all | F 9 → F 4 | FD 9 → FD 8 | F 12 → F 6 | FD 11 → FD 11 | F 15 → F 12 | FD 13 → FD 12 |
