# A flapping rack still loses a node at times

14 of 48 nodes are cut off together for 3 s, up to ten times, 1.5 to 2.5 s apart. A run ends at its first loss. The builds ran alternately on an idle machine with 32 vCPUs.

| | Rack nodes that lost their locks | Longest wait of the others |
|---|---|---|
| da295f6 | 1, 2, 1 | 4.2, 4.4, 3.8 s |
| 1583212f, which keeps outages out of the verdicts on links | 0, 0, 1 | 3.8, 3.9, 4.0 s |

No run had a wrong answer, or lost a node outside the rack. The simulator's scenarios pass, so they lack what caused the third run's loss. Its logs were not kept.
On saturated cores, seven runs of the new code all lost nodes, because the voters lost their quorum.
