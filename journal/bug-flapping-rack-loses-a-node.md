# A flapping rack lost a node at times

14 of 48 nodes are cut off together for 3 s, 1.5 to 2.5 s apart. A run ends at its first loss.

| | Cuts | Rack nodes that lost their locks |
|---|---|---|
| da295f6 | 10 | 1, 2, 1 |
| 1583212f, which keeps outages out of the verdicts on links | 10 | 0, 0, 1 |
| 507bdeeb, with the logs kept | 25 | 0, 2, 0 |
| With the fix below | 25 | 0, 0, 0, 0, 0, 0 |

**Cause.** Both verdicts were on links, 0.26 s after a return. A suspicion counted as an outage only once most voters had reported a missed probe. That takes
1.5 s for the suspicion, a plan, a round and a report: about 3 s, the length of the cut. So some cuts were no outage, and their missed probes counted against the links.
The simulator had hidden this, since it delayed each connection to a voter by up to 1 s more. With 0.1 s and cuts of 2 s, its first seed lost six of seven nodes.

**Invariant.** Time counts against a link only if a healthy link would have carried a probe in it. The burden of proof is now on the suspicion: one that many members
share is an outage unless a voter reaches the member. And each outage takes from its links the 1.5 s before the suspicion and 2 s for the previous reconnection, so short gaps add up to nothing.

| Option | Result |
|---|---|
| An outage unless a majority of the voters reaches the member | A coordinator that was cut off from half of the cluster never handed over: 8 cells of the fault matrix waited 44 to 50 s |
| Discard 2 s after each return, in place of 1 s | A link that was really broken got no verdict in gaps of 5 s, in one of the first five seeds |
| Take the 2 s from the link's ages instead | Chosen. Both kinds of scenario pass with 60 seeds |

**Tests.** `TestBriefSuspicionsOfAFlappingRackFenceNobody`.
