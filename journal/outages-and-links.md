# Outages are no evidence about links, and a partition has one losing side

## The problem

A rack of 14 nodes that was cut off for 3 s at a time lost 1 to 3 of them in 7 of 9 runs. One node was also fenced for a single cut
of 2.8 s, shortly after one of its links had recovered. Two racks of 10 that could not reach each other lost up to 15 nodes.

The simulator had no backoff after a cut, so it showed none of this. With each connection resuming up to 2 s late, the first seed of
each scenario in `outage_test.go` fenced healthy nodes: all 7 of a rack of 7, and 10 where 8 suffice.

The rules for links took a member's outage for evidence in four places: the missed probes looked like packet loss, the time looked
like a dead link, a neighbor in the rack counted as proof that the member had been running, and a slow return looked like a faulty coordinator.

## Options

| Option | Result |
|---|---|
| Discard the probes of any suspect that most voters miss | Fixes the racks. A node with 50% loss is such a suspect again and again, so its verdict came too late in one regression seed, and a firewall's sign lost against it in another |
| Call a round an outage if the prober missed most of its targets | Histories are one round apart while an answer is pending, so a node that missed a third in each round looked cut off: 8 s to its verdict instead of at most 6. Requiring two such rounds still excused heavy loss in a cluster of five |
| Discard them only for a mass suspicion; on one node, excuse one run of misses while the link is not reported | Chosen. The regression seeds keep their limits |

Three more causes showed among 60 seeds, each in one or two:

- A new coordinator knew nothing of the outage, and judged the old probes. The voters' snapshot now has the recent outages.
- A member that missed one gap of 1.5 s was dead 3 s after the others' return, in the middle of the next cut. It now waits with those that are cut off again.
- In a rack of two or three, which is no mass failure, a neighbor's answers vouched for the cut-off node. That now takes a third of the members, or more than such a rack has.

With real daemons on cores that were 95% busy, coordinators handed over to each other 17 times in 26 s while the rack made its
handshakes, and each election restarted those. So no miss causes a handover while others of the same outage get through, or in a term's first 3 s.

The original script, with 48 real daemons on 3 or 4 shared cores, still failed in all 7 runs. The cores were 81 to 98% busy, and 1 to 14 rack nodes were fenced; one run also
lost a node outside the rack. In the logs that were kept, the voters themselves lose their quorum for seconds, and every verdict is for a missing lease, none for a link.
da295f6 lost 9 nodes in one such run. With 22 daemons neither lost any. No run had idle cores, so the script has not confirmed the fix.
Each cut ends the busy lock connections, and their handshakes are the probable cause of that load.

## One side

Each link compared its two ends' failures, which are equal in such a partition apart from noise. A choice by `rack` labels would not help
an unlabeled cluster, or a fault that follows no label. The first verdict now marks the members that its dead end could not reach, and
an end that misses two of those loses against one that misses none. Two, because the first verdict may have spared a single faulty node. The
rule ends when the other end has twice as many failures, since two spared nodes that fail next would otherwise take every peer with them.
With real daemons, two racks of 10 then lost exactly 10 nodes in both runs.
