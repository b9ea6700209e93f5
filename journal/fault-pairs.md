# Elections and pairs of faults

## A voter in a restart loop

Each start of a voter raises the term. With a restart every 0.1 to 0.6 s, the cell `power-loss/member/restarts/agent` waited 25.6 s with
a0055ae, and now waits 6.4 s (one run each, on a shared machine). There were four causes:

- A term under 0.25 s sent no counts, and the time from the last snapshot to the next term was lost.
- The announcement of a coordinator reset every count below 1.5 s.
- A coordinator that had restarted had no counts.
- Every election cancels the running agents.

Counts are now sent 20 ms into a term, up to 1 s of the gap counts, and every voter passes its counts to a new coordinator. With an
election every 75 to 150 ms, a death is declared within 8 s. That does not help an agent, so the voters also refuse to raise the term for a
voter that they do not need, if it has just restarted or a fence is due. Elections with other causes still cancel agents.

## A stalling node beside a restart loop

A node that ran for 0.1 s in every 2.6 s was demoted and promoted in each cycle, and each view restarted the recovery of the other node's groups, for 40 s.
A demotion waited only until one member had finished, and a member with nothing to recover finishes at once. After a death it now waits for all the others.
With 30 seeds for each of the six cells, the longest wait is 11.8 s.

## A lossy second node

`TestFaultPairs` has 1,380 cells. Before these changes, 10 of those with a restart loop failed with one seed, with waits of up to 50 s.
The next table is for the 270 cells with partly broken links and a second node that loses 5 to 30%, with up to 6 seeds each.

| Version | Cells with a healthy node fenced | Cells over their time limit |
|---|---|---|
| Compare the ends' failed peers, then their slow rounds | 7 | 8 |
| Score each peer over the rounds in which both ends probed it; hand over after slow probes of two suspects | 0 | 8 |
| The score; hand over when several members lose their probes of the coordinator | 1 | 13 |
| **The score; no handover; a link's age follows its ends' own counts of rounds** | 0 | 6 |

I expected a handover from the lossy coordinator to help. It often went to a voter that the faulty node could not reach, which
cost another 6 s. The six remaining cells have 25 or 30% loss, and wait 23.0 to 34.8 s.

A further 2,592 runs combined dropped, rejected or reset links with only 25 or 30% loss. In one of the first 1,296, two healthy nodes were fenced. The faulty node had
become the coordinator, so both of its lost peers were suspects, and a suspect was no evidence against it. The ends then tied. A link that has carried
no probe for 2 s while both ends ran now counts whatever happens to its other end. A peer that stalls sooner still gives no evidence, as if only one link were broken.

| Version, each with those above it | Runs over their limit | Longest wait |
|---|---|---|
| **That rule** | 24 | 34 s |
| No handover in the plan that declares a death | 22 | 34 s |
| Hand over after three quorum checks of 150 ms | 12 | 34 s |

None of the three fenced a healthy node. The second is within the noise. The third was not kept, because every coordinator on overloaded machines has such checks, and its
effect there is unmeasured. In many of the late runs the lossy node is fenced too, and the first recovery waits for that.

The default test draws losses of up to 30% and runs every seventh cell. With `-membership.matrix-seeds 4`, six of the 1,380 cells fail. Four miss their
limit by up to 2.4 s, and one releases a dead node's locks late. In seed 933937, with two nodes at 30% loss, **a healthy node is fenced**, with and without
that rule. One lossy node's link to it carried no probe for 6 s, while that node's probes of all other healthy peers were prompt for 4 s. The scores of
21 and 22 were those of a single broken link. Counting the lossy node's earlier handover against it is untried.

With real daemons, 120
cells (ten faults, with every role, second fault and fence method) pass, and the longest wait is 14.9 s.

## Slow leaders

See [lease-starvation.md](lease-starvation.md#overloaded-machines) for the longer election timeout. Its first version kept a flapping
coordinator in office for 27 s. The successor then declared three healthy members dead in its first 10 ms, because their suspicions had reached their
bound. A coordinator now has 3 s to grant leases first, and the longer timeout ends with the voter's lease.

A cost may remain. With 40 seeds, five of the cells with 50% loss and a death miss their limit by up to 3.3 s, against two by up to 1 s before. With
20 seeds, one cell with a flapping coordinator and a death releases the dead node's locks late, against none.
