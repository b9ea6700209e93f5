# One failure detector

**Problem.** The coordinator decided every death alone. On real daemons, 0.7 s of resets from its own firewall fenced most of 12
nodes, its own stalls postponed a verdict for ever, and a daemon that crashed after each join stopped service for as long as it
looped. Each earlier fix had added a deadline extension. The simulated matrix below, run with one seed against that code, fails
261 of its 1,356 cells: 124 fence a wrong node, and 137 wait too long.

**Decision.** The five rules in `internal/membership/detector`, and the admission rules in [membership.md](../docs/membership.md).

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When to probe | Only suspects and reported links | Continuous probes, as in SWIM. Not built: each costs a TLS connection, and leases already show who is late |
| How counts survive an election | The probe request to each voter carries them | The Raft log. Not built: a disk write for each suspicion, and none on a slow disk |
| Confirming many deaths | One voter that reaches a suspect vetoes, and takes over | Always elect a second coordinator. Not built: it would judge by the same probes, and the election restarts the wait for the leases |
| An only voter that hears nobody | Waits for a member or an operator | A longer timeout. An isolated voter would still power off everyone, only later |
| Handover | Raft's `MsgTimeoutNow`, sent directly | `TransferLeader`, which refuses proposals until a tick ends it. This leader is not ticked |
| The wait for a dead member's lease | From the commit of its death, if that was before the election | Always from the election. No lease is granted after that commit, and handovers make elections more frequent |
| Choosing among broken links | Link by link, the end with more failures | The former minimum cover. It saves a member in some graphs with several faulty nodes, but sees only links in use |
| Longest rejoin delay | 24 s | 60 s. An existing test, which restarts one voter as soon as it has joined, then had to wait, as would an operator after a repair |

## What went wrong on the way

| Symptom in the matrix | Cause | Fix |
|---|---|---|
| A member with several broken links was never removed (50 s) | The examined link changed whenever a fresh probe lowered its age | Use the longer history of the two ends, and keep a failing link selected |
| A coordinator that was cut off 1.4 s of every 1.5 kept its quorum and granted no lease (46 s) | Every voter was a suspect, so there was no successor, and no plan followed a late quorum check | Any voter that answers Raft can take over; plan after a late check |
| A node that ran 0.1 s of every 5.6 stayed a member (up to 50 s) | A renewal right after each new lease showed it as healthy | That renewal waits 0.25 s, and outages add up while others wait |
| A healthy node was fenced in 6 of 72 lossy cells, at 60 seeds each | The common link counted against the healthy end only, since the lossy one was not steady | Leave that link out of both counts |
| Waits of 18 s in a crash loop | The joiner was admitted while another fence was pending, became coordinator, and powered itself off | Joins also wait for fences; members campaign before joiners |

My first guess for the fenced healthy nodes was that the lossy end's other probes had been lucky, so I added the count of slow
answers. It did not end them; printing both ends' counts at the verdict showed the real cause. The count stays as the tie-breaker.

**Tried and removed:** during a long recovery, examine every member that was recently late against one that was not. It aimed at
a lossy node that slows a recovery without being reported. It fenced healthy nodes in 6 of 108 lossy cells at 60 seeds, and fenced nodes that
only stalled for 2.5 s. All six had five nodes and a death, where the only further peer could be the lossy one, so an end now
needs two lossy peers.

The matrix's limits changed twice while I wrote it. A wait counts from the later of the two faults, and a cell in which two nodes are
fenced is allowed two fences, up to 30 s in all. The results below had both allowances; a wait now gets [only one](loosened-tests.md#later-changes).

## Results

All cells pass with 10 seeds, half with 5 nodes and 3 voters and half with 9 and 5. A sample of 186 cells passes with 96 nodes; its longest wait
is 20.3 s. Losing a third of 6, 12 or 96 machines at once, the coordinator among them unless it is the only voter, costs at most 11 s. In the
congested simulation of 1,000 nodes a silent member is removed after 6.1 s, and 100 at once after 7.0 s.

More seeds find waits above the limits, and no wrong fence:

- With up to 200 further seeds, 4 of the 72 cells with 30 or 50% loss missed: 23.2, 26.5, 28.0 and 30.0 s. In each, a voter was lossy and
  another node died. A cell stops at its first miss. The lossy node's own results arrive late, and the verdict needs them.
- With 100 further seeds, before the last change to the link rule, a node that runs 0.1 s of every 2.6 beside a death gave 18.1 s against a limit of 18.
  It is not fenced, and the model lets it complete only one of a recovery's three round trips in each cycle.

The table is from `go test ./internal/membership -v -run FaultMatrix -membership.matrix-seeds 10`. Each entry is the longest wait
of a healthy node in seconds, fences included, with an agent of 3 s and then with `lease`. In parentheses is the highest number of times that the
faulty node (or the other end of its only broken link) was fenced in 50 s. No further node was, except the one that lost power in the
columns marked "death". A stall or flap gives the time down and then the time up.

| Fault | Coordinator, alone | Coordinator, death | Voter, alone | Voter, death | Member, alone | Member, death |
|---|---|---|---|---|---|---|
| crash-join-no-proof | 3.5 (4) / 6.4 (5) | 9.3 (4) / 6.3 (5) | 3.4 (4) / 6.3 (5) | 10.6 (4) / 6.3 (5) | 3.4 (4) / 6.3 (5) | 10.8 (4) / 7.8 (5) |
| crash-join-proof | 3.5 (4) / 1.4 (6) | 9.3 (5) / 6.2 (6) | 3.4 (4) / 1.4 (6) | 9.3 (4) / 7.9 (6) | 3.4 (4) / 1.4 (6) | 10.9 (4) / 6.2 (6) |
| crash-lease-no-proof | 4.0 (4) / 6.5 (5) | 9.3 (4) / 6.5 (5) | 3.9 (4) / 6.2 (5) | 10.9 (4) / 7.5 (5) | 3.8 (4) / 6.1 (5) | 11.0 (4) / 7.6 (5) |
| crash-lease-proof | 3.8 (4) / 1.4 (6) | 10.7 (5) / 6.9 (6) | 3.8 (4) / 1.4 (6) | 10.6 (5) / 7.8 (6) | 3.5 (4) / 1.4 (6) | 11.0 (5) / 8.2 (6) |
| crash-request-no-proof | 3.4 (5) / 6.3 (5) | 9.5 (5) / 6.3 (5) | 3.4 (5) / 6.2 (5) | 10.5 (5) / 7.6 (5) | 3.4 (5) / 6.3 (5) | 10.8 (5) / 7.8 (5) |
| crash-request-proof | 3.8 (5) / 1.4 (6) | 10.7 (5) / 7.7 (6) | 3.4 (5) / 1.4 (6) | 9.3 (5) / 6.2 (6) | 3.9 (5) / 1.4 (6) | 10.6 (5) / 7.4 (6) |
| crash-service-no-proof | 3.5 (3) / 6.4 (4) | 9.7 (3) / 7.5 (4) | 3.5 (3) / 6.1 (4) | 9.2 (3) / 11.2 (4) | 3.5 (3) / 6.1 (4) | 11.1 (3) / 10.0 (4) |
| crash-service-proof | 3.8 (3) / 1.4 (5) | 9.9 (4) / 7.7 (5) | 3.5 (3) / 1.4 (5) | 10.9 (4) / 10.5 (5) | 3.5 (3) / 1.4 (5) | 10.6 (4) / 6.2 (5) |
| crash-start-no-proof | 3.4 (5) / 6.3 (5) | 10.8 (5) / 7.9 (5) | 3.4 (5) / 6.3 (5) | 10.7 (5) / 7.6 (5) | 3.7 (5) / 6.3 (5) | 10.9 (5) / 7.9 (5) |
| crash-start-proof | 3.9 (5) / 1.4 (6) | 9.3 (5) / 7.6 (6) | 3.4 (5) / 1.4 (6) | 10.9 (5) / 7.6 (6) | 3.4 (5) / 1.4 (6) | 10.9 (5) / 7.9 (6) |
| disk-1.2s | 0.0 (0) / 0.0 (0) | 12.3 (0) / 8.9 (0) | 0.0 (0) / 0.0 (0) | 10.8 (0) / 7.6 (0) | 0.0 (0) / 0.0 (0) | 10.7 (0) / 7.6 (0) |
| disk-3s | 0.0 (0) / 0.0 (0) | 11.4 (0) / 13.9 (0) | 0.0 (0) / 0.0 (0) | 9.0 (0) / 7.6 (0) | 0.0 (0) / 0.0 (0) | 10.9 (0) / 7.8 (0) |
| disk-50s | 0.0 (0) / 0.0 (0) | 11.5 (0) / 13.8 (0) | 0.0 (0) / 0.0 (0) | 9.2 (0) / 6.2 (0) | 0.0 (0) / 0.0 (0) | 9.1 (0) / 7.5 (0) |
| disk-300ms | 0.0 (0) / 0.0 (0) | 9.8 (0) / 6.8 (0) | 0.0 (0) / 0.0 (0) | 11.0 (0) / 7.5 (0) | 0.0 (0) / 0.0 (0) | 10.7 (0) / 7.8 (0) |
| disk-full | 0.0 (0) / 0.0 (0) | 11.2 (0) / 13.8 (0) | 0.0 (0) / 0.0 (0) | 11.0 (0) / 7.8 (0) | 0.0 (0) / 0.0 (0) | 10.9 (0) / 7.4 (0) |
| drop-both-all | 10.9 (1) / 8.1 (1) | 9.2 (1) / 7.6 (1) | 9.3 (1) / 6.2 (1) | 10.9 (1) / 6.3 (1) | 9.2 (1) / 6.2 (1) | 10.7 (1) / 7.3 (1) |
| drop-both-brief | 0.6 (0) / 0.6 (0) | 9.1 (0) / 6.2 (0) | 0.6 (0) / 0.6 (0) | 10.7 (0) / 7.7 (0) | 0.6 (0) / 0.6 (0) | 10.8 (0) / 7.8 (0) |
| drop-both-half | 11.4 (1) / 13.8 (1) | 10.7 (1) / 12.8 (1) | 15.0 (1) / 17.4 (1) | 10.7 (1) / 15.4 (1) | 14.9 (1) / 17.0 (1) | 11.4 (1) / 12.4 (1) |
| drop-both-members | 10.8 (1) / 13.7 (1) | 9.9 (1) / 13.1 (1) | 14.6 (1) / 17.3 (1) | 13.4 (1) / 16.3 (1) | 16.2 (1) / 18.3 (1) | 16.0 (1) / 14.5 (1) |
| drop-both-one | 12.8 (1) / 14.7 (1) | 10.3 (1) / 13.7 (1) | 13.1 (1) / 14.4 (1) | 12.1 (1) / 12.7 (1) | 15.9 (1) / 18.0 (1) | 16.0 (1) / 17.8 (1) |
| drop-both-two-one-used | 11.3 (1) / 13.7 (1) | 10.6 (1) / 9.1 (1) | 14.9 (1) / 17.2 (1) | 13.2 (1) / 14.9 (1) | 14.9 (1) / 17.3 (1) | 12.9 (1) / 15.7 (1) |
| drop-both-voters | 10.8 (1) / 7.9 (1) | 9.7 (1) / 7.6 (1) | 9.3 (1) / 6.0 (1) | 9.3 (1) / 6.3 (1) | 9.1 (1) / 6.3 (1) | 11.0 (1) / 9.6 (1) |
| drop-in-all | 14.1 (1) / 16.0 (1) | 12.2 (1) / 15.5 (1) | 14.1 (1) / 15.9 (1) | 13.5 (1) / 15.2 (1) | 14.0 (1) / 16.0 (1) | 13.5 (1) / 15.3 (1) |
| drop-in-brief | 0.6 (0) / 0.6 (0) | 9.2 (0) / 6.2 (0) | 0.6 (0) / 0.6 (0) | 10.5 (0) / 7.5 (0) | 0.6 (0) / 0.6 (0) | 10.8 (0) / 7.8 (0) |
| drop-in-half | 13.9 (1) / 15.9 (1) | 13.8 (1) / 13.1 (1) | 16.2 (1) / 18.4 (1) | 15.0 (1) / 17.6 (1) | 16.3 (1) / 18.0 (1) | 15.4 (1) / 17.5 (1) |
| drop-in-members | 10.7 (1) / 12.7 (1) | 11.9 (1) / 11.7 (1) | 15.0 (1) / 17.3 (1) | 11.6 (1) / 13.9 (1) | 16.0 (1) / 18.2 (1) | 13.5 (1) / 14.6 (1) |
| drop-in-one | 11.8 (1) / 14.6 (1) | 9.8 (1) / 12.5 (1) | 17.0 (1) / 19.5 (1) | 16.9 (1) / 15.9 (1) | 17.1 (1) / 18.3 (1) | 15.0 (1) / 19.5 (1) |
| drop-in-two-one-used | 11.0 (1) / 12.7 (1) | 13.7 (1) / 15.0 (1) | 16.3 (1) / 18.7 (1) | 12.7 (1) / 16.1 (1) | 16.2 (1) / 18.6 (1) | 13.9 (1) / 18.5 (1) |
| drop-in-voters | 14.2 (1) / 16.6 (1) | 13.3 (1) / 15.7 (1) | 14.1 (1) / 16.1 (1) | 13.9 (1) / 15.2 (1) | 14.2 (1) / 16.1 (1) | 15.5 (1) / 16.0 (1) |
| drop-out-all | 11.0 (1) / 7.9 (1) | 10.5 (1) / 7.9 (1) | 9.1 (1) / 6.3 (1) | 10.9 (1) / 6.2 (1) | 9.3 (1) / 6.2 (1) | 10.9 (1) / 7.8 (1) |
| drop-out-brief | 0.6 (0) / 0.6 (0) | 9.2 (0) / 6.2 (0) | 0.6 (0) / 0.6 (0) | 10.7 (0) / 6.0 (0) | 0.6 (0) / 0.6 (0) | 10.9 (0) / 7.8 (0) |
| drop-out-half | 16.2 (1) / 18.6 (1) | 12.1 (1) / 18.0 (1) | 14.7 (1) / 16.8 (1) | 11.3 (1) / 10.7 (1) | 14.6 (1) / 16.9 (1) | 11.3 (1) / 15.6 (1) |
| drop-out-members | 16.3 (1) / 18.6 (1) | 14.0 (1) / 16.9 (1) | 15.0 (1) / 17.2 (1) | 13.8 (1) / 16.0 (1) | 16.5 (1) / 18.1 (1) | 12.8 (1) / 14.9 (1) |
| drop-out-one | 14.4 (1) / 18.8 (1) | 13.2 (1) / 18.9 (1) | 12.9 (1) / 14.1 (1) | 11.3 (1) / 12.9 (1) | 16.5 (1) / 18.3 (1) | 15.0 (1) / 15.4 (1) |
| drop-out-two-one-used | 16.3 (1) / 18.5 (1) | 15.4 (1) / 17.8 (1) | 14.8 (1) / 17.3 (1) | 13.3 (1) / 15.7 (1) | 14.6 (1) / 17.3 (1) | 13.7 (1) / 13.9 (1) |
| drop-out-voters | 10.8 (1) / 7.8 (1) | 9.9 (1) / 7.6 (1) | 9.2 (1) / 6.2 (1) | 9.3 (1) / 6.2 (1) | 9.2 (1) / 6.1 (1) | 11.0 (1) / 9.7 (1) |
| flap-1.05s-150ms | 10.0 (2) / 9.6 (3) | 11.8 (3) / 13.1 (4) | 8.1 (2) / 8.7 (3) | 11.7 (3) / 10.5 (2) | 5.6 (2) / 8.7 (3) | 11.6 (2) / 11.1 (2) |
| flap-1.1s-200ms | 9.3 (1) / 11.7 (1) | 10.8 (1) / 9.7 (2) | 9.9 (1) / 9.0 (2) | 10.8 (2) / 11.6 (2) | 9.9 (2) / 10.4 (2) | 12.3 (1) / 13.7 (2) |
| flap-1.4s-100ms | 7.9 (3) / 6.2 (3) | 12.3 (3) / 13.2 (2) | 6.4 (3) / 8.8 (1) | 10.4 (3) / 12.5 (1) | 4.9 (3) / 8.8 (3) | 10.7 (3) / 9.9 (3) |
| flap-1.8s-200ms | 10.3 (2) / 12.8 (3) | 12.1 (2) / 11.2 (1) | 9.2 (2) / 9.2 (3) | 11.4 (2) / 14.9 (1) | 9.3 (3) / 9.2 (3) | 13.3 (1) / 10.8 (3) |
| flap-2.5s-2s | 2.5 (0) / 2.5 (0) | 13.1 (1) / 7.6 (0) | 2.5 (0) / 2.5 (0) | 14.9 (1) / 8.2 (0) | 2.5 (0) / 2.5 (0) | 14.9 (1) / 8.3 (1) |
| flap-2.5s-100ms | 9.9 (2) / 6.9 (1) | 10.3 (2) / 7.1 (1) | 7.4 (3) / 4.3 (1) | 10.5 (2) / 7.4 (1) | 7.4 (2) / 4.3 (1) | 10.9 (2) / 8.7 (1) |
| flap-4s-200ms | 7.0 (2) / 4.4 (3) | 13.4 (2) / 8.1 (2) | 7.4 (2) / 4.3 (3) | 10.6 (3) / 9.8 (3) | 7.4 (2) / 4.3 (3) | 11.0 (3) / 7.8 (3) |
| flap-5s-1s | 10.9 (2) / 11.0 (3) | 11.9 (2) / 11.4 (2) | 10.6 (2) / 11.7 (4) | 10.9 (2) / 10.8 (4) | 10.4 (2) / 11.8 (4) | 12.4 (2) / 14.1 (4) |
| flap-5.5s-100ms | 11.8 (2) / 11.8 (1) | 10.6 (2) / 9.8 (1) | 9.3 (2) / 11.8 (1) | 9.3 (2) / 6.0 (1) | 9.3 (2) / 6.0 (1) | 11.1 (2) / 9.8 (1) |
| flap-7s-500ms | 10.8 (2) / 8.1 (2) | 10.7 (2) / 10.6 (3) | 9.3 (2) / 6.2 (2) | 10.7 (2) / 6.2 (3) | 9.3 (2) / 6.2 (3) | 11.2 (2) / 12.7 (3) |
| flap-500ms-100ms | 10.6 (1) / 9.9 (1) | 12.0 (1) / 12.2 (1) | 11.8 (1) / 10.6 (1) | 11.3 (1) / 17.3 (1) | 6.7 (1) / 9.1 (1) | 12.4 (1) / 13.6 (1) |
| loss-both-5 | 1.4 (0) / 1.5 (0) | 10.2 (0) / 7.3 (0) | 1.5 (0) / 1.5 (0) | 11.0 (0) / 7.7 (0) | 1.5 (0) / 1.4 (0) | 11.1 (0) / 8.0 (0) |
| loss-both-15 | 4.5 (0) / 6.1 (1) | 12.9 (0) / 13.0 (1) | 8.0 (1) / 7.4 (1) | 10.7 (0) / 9.7 (0) | 7.1 (1) / 6.3 (0) | 14.6 (1) / 9.3 (0) |
| loss-both-30 | 14.8 (1) / 14.2 (2) | 20.7 (1) / 19.0 (2) | 12.4 (1) / 11.9 (1) | 16.9 (1) / 17.2 (1) | 8.5 (1) / 11.4 (1) | 17.0 (1) / 13.5 (1) |
| loss-both-50 | 15.3 (2) / 16.8 (3) | 18.7 (2) / 17.2 (3) | 14.1 (2) / 14.1 (3) | 17.7 (2) / 16.0 (2) | 16.5 (1) / 14.5 (3) | 16.5 (2) / 16.5 (2) |
| loss-in-5 | 1.3 (0) / 1.3 (0) | 9.4 (0) / 6.4 (0) | 1.3 (0) / 1.3 (0) | 9.4 (0) / 8.0 (0) | 1.3 (0) / 1.3 (0) | 11.0 (0) / 8.0 (0) |
| loss-in-15 | 3.9 (0) / 4.2 (0) | 11.2 (0) / 7.0 (1) | 3.1 (0) / 3.9 (0) | 11.4 (0) / 8.9 (0) | 4.0 (0) / 4.3 (0) | 12.4 (0) / 8.5 (0) |
| loss-in-30 | 7.4 (1) / 7.8 (2) | 12.6 (1) / 12.9 (1) | 11.5 (2) / 7.9 (1) | 14.7 (1) / 10.8 (1) | 6.5 (1) / 8.9 (2) | 13.4 (1) / 9.6 (1) |
| loss-in-50 | 9.9 (1) / 14.5 (2) | 15.2 (2) / 16.5 (1) | 10.9 (1) / 12.0 (2) | 17.3 (2) / 16.8 (2) | 10.6 (2) / 14.2 (1) | 16.7 (2) / 19.0 (2) |
| loss-out-5 | 1.4 (0) / 1.4 (0) | 9.6 (0) / 7.2 (0) | 1.4 (0) / 3.0 (0) | 10.5 (0) / 6.4 (0) | 1.4 (0) / 1.4 (0) | 11.0 (0) / 8.0 (0) |
| loss-out-15 | 4.6 (1) / 4.9 (0) | 14.6 (0) / 8.5 (0) | 3.4 (0) / 4.4 (0) | 11.8 (0) / 7.4 (0) | 4.5 (0) / 5.0 (0) | 12.3 (0) / 8.4 (0) |
| loss-out-30 | 7.4 (1) / 6.2 (1) | 15.8 (1) / 14.9 (1) | 6.2 (1) / 7.0 (1) | 15.9 (1) / 11.3 (1) | 7.4 (1) / 7.3 (1) | 14.7 (1) / 14.1 (1) |
| loss-out-50 | 10.7 (2) / 14.3 (1) | 19.3 (1) / 19.9 (2) | 12.0 (1) / 14.6 (2) | 17.4 (1) / 22.1 (2) | 12.0 (1) / 11.0 (1) | 18.1 (1) / 21.9 (1) |
| reject-both-all | 4.3 (1) / 7.3 (1) | 10.5 (1) / 7.3 (1) | 3.8 (1) / 6.1 (1) | 10.6 (1) / 8.0 (1) | 4.7 (1) / 6.2 (1) | 10.8 (1) / 7.5 (1) |
| reject-both-brief | 1.5 (1) / 4.4 (1) | 10.9 (1) / 6.2 (1) | 3.3 (1) / 5.3 (1) | 10.9 (1) / 6.3 (1) | 3.1 (1) / 5.3 (1) | 10.9 (1) / 7.5 (1) |
| reject-both-half | 10.7 (1) / 12.9 (1) | 11.3 (1) / 15.0 (1) | 14.7 (1) / 17.3 (1) | 13.2 (1) / 15.2 (1) | 14.2 (1) / 17.2 (1) | 11.3 (1) / 15.6 (1) |
| reject-both-members | 10.8 (1) / 13.1 (1) | 11.6 (1) / 13.6 (1) | 14.9 (1) / 17.3 (1) | 13.2 (1) / 14.1 (1) | 16.5 (1) / 18.3 (1) | 14.1 (1) / 17.2 (1) |
| reject-both-one | 11.1 (1) / 13.3 (1) | 11.5 (1) / 11.0 (1) | 13.1 (1) / 13.2 (1) | 12.2 (1) / 13.4 (1) | 16.4 (1) / 18.3 (1) | 15.4 (1) / 14.6 (1) |
| reject-both-two-one-used | 10.3 (1) / 12.6 (1) | 11.4 (1) / 11.3 (1) | 14.7 (1) / 17.2 (1) | 14.0 (1) / 11.7 (1) | 14.8 (1) / 17.2 (1) | 13.8 (1) / 16.0 (1) |
| reject-both-voters | 4.3 (1) / 7.1 (1) | 9.6 (1) / 7.2 (1) | 3.8 (1) / 6.2 (1) | 10.6 (1) / 8.1 (1) | 4.4 (1) / 6.2 (1) | 11.1 (1) / 9.3 (1) |
| reject-in-all | 3.8 (1) / 6.7 (1) | 9.2 (1) / 7.5 (1) | 3.8 (1) / 6.6 (1) | 11.0 (1) / 6.4 (1) | 4.2 (1) / 7.2 (1) | 11.1 (1) / 7.8 (1) |
| reject-in-brief | 1.5 (1) / 4.5 (1) | 9.2 (1) / 6.1 (1) | 3.0 (1) / 5.3 (1) | 9.2 (1) / 7.7 (1) | 2.5 (1) / 5.3 (1) | 11.0 (1) / 8.0 (1) |
| reject-in-half | 10.9 (1) / 13.2 (1) | 10.9 (1) / 9.8 (1) | 15.0 (1) / 17.3 (1) | 11.2 (1) / 13.7 (1) | 15.0 (1) / 17.3 (1) | 12.3 (1) / 16.4 (1) |
| reject-in-members | 10.8 (1) / 13.4 (1) | 10.9 (1) / 11.0 (1) | 14.5 (1) / 17.1 (1) | 13.8 (1) / 13.4 (1) | 14.9 (1) / 18.1 (1) | 13.7 (1) / 16.4 (1) |
| reject-in-one | 12.3 (1) / 14.5 (1) | 10.7 (1) / 13.9 (1) | 15.9 (1) / 18.0 (1) | 12.2 (1) / 16.3 (1) | 16.6 (1) / 18.3 (1) | 16.0 (1) / 14.4 (1) |
| reject-in-two-one-used | 10.9 (1) / 13.3 (1) | 11.8 (1) / 9.8 (1) | 14.5 (1) / 17.3 (1) | 13.6 (1) / 15.3 (1) | 14.6 (1) / 17.3 (1) | 10.8 (1) / 13.5 (1) |
| reject-in-voters | 3.9 (1) / 6.8 (1) | 10.6 (1) / 6.7 (1) | 3.8 (1) / 6.7 (1) | 11.0 (1) / 9.4 (1) | 4.2 (1) / 6.9 (1) | 11.0 (1) / 9.8 (1) |
| reject-out-all | 10.9 (1) / 7.9 (1) | 9.2 (1) / 7.8 (1) | 9.3 (1) / 6.0 (1) | 9.2 (1) / 7.7 (1) | 9.3 (1) / 6.1 (1) | 11.1 (1) / 8.0 (1) |
| reject-out-brief | 0.6 (0) / 0.6 (0) | 9.3 (0) / 6.0 (0) | 0.6 (0) / 0.6 (0) | 10.7 (0) / 7.5 (0) | 0.6 (0) / 0.6 (0) | 11.0 (0) / 6.2 (0) |
| reject-out-half | 10.9 (1) / 11.2 (1) | 12.6 (1) / 15.9 (1) | 14.5 (1) / 17.2 (1) | 14.3 (1) / 16.7 (1) | 14.8 (1) / 17.0 (1) | 10.8 (1) / 13.7 (1) |
| reject-out-members | 11.2 (1) / 13.3 (1) | 10.8 (1) / 11.8 (1) | 14.9 (1) / 17.3 (1) | 14.1 (1) / 16.3 (1) | 16.3 (1) / 18.1 (1) | 16.1 (1) / 16.5 (1) |
| reject-out-one | 10.5 (1) / 13.1 (1) | 10.7 (1) / 13.4 (1) | 16.2 (1) / 14.3 (1) | 12.0 (1) / 13.2 (1) | 16.5 (1) / 18.2 (1) | 15.4 (1) / 16.7 (1) |
| reject-out-two-one-used | 11.2 (1) / 12.4 (1) | 11.1 (1) / 10.7 (1) | 15.0 (1) / 17.3 (1) | 13.5 (1) / 16.0 (1) | 15.0 (1) / 17.0 (1) | 10.8 (1) / 15.3 (1) |
| reject-out-voters | 11.0 (1) / 7.8 (1) | 10.7 (1) / 7.5 (1) | 9.2 (1) / 6.2 (1) | 9.3 (1) / 9.3 (1) | 9.3 (1) / 6.0 (1) | 10.9 (1) / 8.0 (1) |
| reset-both-all | 11.1 (1) / 7.9 (1) | 10.4 (1) / 7.9 (1) | 9.3 (1) / 6.2 (1) | 10.8 (1) / 7.8 (1) | 9.2 (1) / 6.2 (1) | 10.6 (1) / 7.8 (1) |
| reset-both-brief | 0.6 (0) / 0.6 (0) | 9.2 (0) / 6.2 (0) | 0.6 (0) / 0.6 (0) | 9.3 (0) / 6.2 (0) | 0.6 (0) / 0.6 (0) | 11.0 (0) / 7.8 (0) |
| reset-both-half | 11.0 (1) / 13.1 (1) | 14.3 (1) / 9.7 (1) | 14.8 (1) / 16.9 (1) | 13.7 (1) / 13.4 (1) | 13.9 (1) / 17.1 (1) | 10.8 (1) / 16.1 (1) |
| reset-both-members | 12.4 (1) / 14.7 (1) | 11.8 (1) / 14.3 (1) | 15.0 (1) / 17.3 (1) | 14.1 (1) / 13.9 (1) | 15.8 (1) / 17.7 (1) | 13.7 (1) / 17.6 (1) |
| reset-both-one | 12.7 (1) / 14.1 (1) | 11.3 (1) / 14.4 (1) | 16.2 (1) / 18.3 (1) | 14.6 (1) / 13.0 (1) | 16.5 (1) / 18.3 (1) | 15.1 (1) / 17.2 (1) |
| reset-both-two-one-used | 12.4 (1) / 14.7 (1) | 10.2 (1) / 12.0 (1) | 14.5 (1) / 16.9 (1) | 14.3 (1) / 15.9 (1) | 14.9 (1) / 16.7 (1) | 13.8 (1) / 14.8 (1) |
| reset-both-voters | 11.1 (1) / 8.0 (1) | 10.1 (1) / 7.6 (1) | 9.0 (1) / 6.2 (1) | 10.9 (1) / 6.2 (1) | 9.2 (1) / 6.2 (1) | 10.9 (1) / 9.9 (1) |
| reset-in-all | 14.0 (1) / 16.1 (1) | 13.4 (1) / 15.6 (1) | 14.2 (1) / 16.2 (1) | 13.2 (1) / 12.6 (1) | 14.1 (1) / 17.0 (1) | 12.4 (1) / 15.4 (1) |
| reset-in-brief | 0.6 (0) / 0.6 (0) | 9.2 (0) / 6.3 (0) | 0.6 (0) / 0.6 (0) | 9.4 (0) / 7.8 (0) | 0.6 (0) / 0.6 (0) | 11.1 (0) / 7.9 (0) |
| reset-in-half | 13.9 (1) / 15.9 (1) | 15.1 (1) / 17.2 (1) | 16.0 (1) / 18.4 (1) | 13.9 (1) / 15.6 (1) | 16.1 (1) / 18.3 (1) | 15.0 (1) / 17.9 (1) |
| reset-in-members | 10.9 (1) / 12.6 (1) | 10.7 (1) / 14.0 (1) | 14.6 (1) / 17.3 (1) | 14.4 (1) / 13.7 (1) | 16.4 (1) / 18.3 (1) | 13.9 (1) / 16.7 (1) |
| reset-in-one | 11.8 (1) / 14.6 (1) | 10.8 (1) / 13.6 (1) | 16.3 (1) / 19.4 (1) | 15.1 (1) / 15.4 (1) | 17.2 (1) / 19.4 (1) | 16.3 (1) / 17.7 (1) |
| reset-in-two-one-used | 10.9 (1) / 12.6 (1) | 12.5 (1) / 12.5 (1) | 15.9 (1) / 18.0 (1) | 12.1 (1) / 17.4 (1) | 15.8 (1) / 17.8 (1) | 14.9 (1) / 16.7 (1) |
| reset-in-voters | 14.2 (1) / 16.1 (1) | 13.3 (1) / 14.9 (1) | 13.9 (1) / 16.8 (1) | 13.8 (1) / 16.0 (1) | 14.2 (1) / 16.0 (1) | 15.1 (1) / 17.0 (1) |
| reset-out-all | 11.0 (1) / 8.0 (1) | 10.9 (1) / 7.8 (1) | 8.9 (1) / 6.2 (1) | 10.7 (1) / 7.8 (1) | 9.3 (1) / 6.3 (1) | 9.3 (1) / 7.8 (1) |
| reset-out-brief | 0.6 (0) / 0.6 (0) | 9.3 (0) / 6.2 (0) | 0.6 (0) / 0.6 (0) | 10.9 (0) / 7.7 (0) | 0.6 (0) / 0.6 (0) | 10.7 (0) / 7.8 (0) |
| reset-out-half | 16.0 (1) / 18.5 (1) | 10.9 (1) / 18.2 (1) | 15.0 (1) / 17.2 (1) | 15.2 (1) / 12.6 (1) | 14.8 (1) / 17.1 (1) | 11.6 (1) / 15.3 (1) |
| reset-out-members | 15.4 (1) / 18.1 (1) | 12.9 (1) / 17.5 (1) | 15.0 (1) / 17.3 (1) | 11.5 (1) / 14.1 (1) | 16.2 (1) / 18.3 (1) | 14.2 (1) / 16.3 (1) |
| reset-out-one | 17.6 (1) / 19.2 (1) | 12.9 (1) / 18.1 (1) | 15.3 (1) / 18.1 (1) | 12.4 (1) / 13.8 (1) | 16.3 (1) / 18.3 (1) | 13.1 (1) / 14.9 (1) |
| reset-out-two-one-used | 16.0 (1) / 18.4 (1) | 14.6 (1) / 17.5 (1) | 14.9 (1) / 16.5 (1) | 13.7 (1) / 16.3 (1) | 14.0 (1) / 17.1 (1) | 11.2 (1) / 15.1 (1) |
| reset-out-voters | 11.0 (1) / 7.9 (1) | 9.6 (1) / 7.9 (1) | 9.3 (1) / 6.2 (1) | 10.8 (1) / 6.1 (1) | 9.2 (1) / 6.2 (1) | 10.9 (1) / 9.6 (1) |
| stall-1.05s-150ms | 1.1 (0) / 1.1 (0) | 14.1 (0) / 11.1 (0) | 1.1 (0) / 1.1 (0) | 14.1 (0) / 11.0 (0) | 1.1 (0) / 1.1 (0) | 13.3 (0) / 11.0 (0) |
| stall-1.1s-200ms | 1.1 (0) / 1.1 (0) | 13.8 (0) / 14.3 (0) | 1.1 (0) / 1.1 (0) | 10.9 (0) / 9.3 (0) | 1.1 (0) / 1.1 (0) | 10.8 (0) / 9.8 (0) |
| stall-1.4s-100ms | 1.4 (0) / 1.4 (0) | 17.0 (0) / 20.3 (0) | 1.4 (0) / 1.4 (0) | 12.7 (0) / 9.7 (0) | 1.4 (0) / 1.4 (0) | 13.2 (0) / 10.8 (0) |
| stall-1.8s-200ms | 1.8 (0) / 1.8 (0) | 13.5 (0) / 9.6 (0) | 1.8 (0) / 1.8 (0) | 13.6 (0) / 10.8 (0) | 1.8 (0) / 1.8 (0) | 13.0 (0) / 11.2 (0) |
| stall-2.5s-2s | 2.5 (0) / 2.5 (0) | 12.1 (0) / 7.8 (0) | 2.5 (0) / 2.5 (0) | 11.6 (0) / 8.6 (0) | 2.5 (0) / 2.5 (0) | 13.0 (0) / 9.3 (0) |
| stall-2.5s-100ms | 2.5 (0) / 2.5 (0) | 18.0 (0) / 12.8 (0) | 2.5 (0) / 2.5 (0) | 16.1 (0) / 14.3 (0) | 2.5 (0) / 2.5 (0) | 16.4 (0) / 15.3 (0) |
| stall-4s-200ms | 4.0 (0) / 4.0 (0) | 17.0 (1) / 14.4 (2) | 4.0 (0) / 4.0 (0) | 14.5 (1) / 13.3 (2) | 4.0 (0) / 4.0 (0) | 12.5 (1) / 14.5 (2) |
| stall-5s-1s | 5.1 (2) / 6.1 (1) | 13.4 (2) / 11.9 (2) | 8.5 (2) / 11.3 (1) | 11.5 (2) / 11.1 (2) | 8.4 (2) / 6.2 (2) | 12.3 (2) / 11.6 (2) |
| stall-5.5s-100ms | 11.9 (1) / 12.8 (4) | 10.8 (2) / 12.8 (4) | 10.8 (2) / 12.9 (4) | 11.6 (3) / 13.0 (4) | 10.7 (3) / 12.9 (4) | 11.1 (3) / 12.9 (4) |
| stall-7s-500ms | 9.4 (2) / 7.0 (3) | 13.5 (2) / 11.5 (3) | 9.5 (2) / 6.3 (3) | 9.4 (2) / 6.2 (3) | 9.4 (2) / 6.3 (3) | 11.9 (2) / 11.0 (3) |
| stall-500ms-100ms | 0.5 (0) / 0.5 (0) | 11.7 (0) / 8.0 (0) | 0.5 (0) / 0.5 (0) | 10.5 (0) / 8.4 (0) | 0.5 (0) / 0.5 (0) | 12.0 (0) / 7.5 (0) |
| stuck-loop | 15.8 (1) / 18.2 (1) | 13.5 (1) / 17.6 (1) | 15.1 (1) / 12.2 (1) | 11.0 (1) / 12.2 (1) | 15.2 (1) / 12.2 (1) | 14.8 (1) / 11.4 (1) |

## Detection time and idle cost

| Time from the failure until every node has the new view | Bound that the simulation asserts, with an agent of up to 0.1 s |
|---|---|
| Killed member; killed coordinator | 0.2 s; 0.4 s |
| Silent member; silent coordinator | 6.2 s; 8.4 s |
| Killed or silent member under `lease` | 6.2 s |

| Idle daemons on one machine | Coordinator | Median member |
|---|---|---|
| 96, two runs | 2.8 to 3.0% of a core; 26.5 to 27.0 MiB | 0.19 to 0.20%; 22.5 to 22.8 MiB |
| 400, one run | 11% of a core; 34.8 MiB | 0.23%; 21.3 MiB |

The cluster was `loftlock cluster up --nodes N --memory-cap 150MB --fence-method lease` on a 32-vCPU guest that other work kept
busy. CPU time and resident memory come from `/proc`, over 15 to 20 s.
