# Racks and sites in placement

## The reserve

A reserve for two nodes left groups unmastered after a rack's loss. Reserving the largest rack is not enough by itself: three remaining racks of four would at once reserve
one of themselves, and admit 57% of each cap where the survivors may already use 85%. The labels would then cause refusals that an unlabelled cluster does not have.

| Option | Outcome |
|---|---|
| Each node remembers the cluster's largest size | Not built. A restarted node would have a lower watermark than its peers |
| Reserve a rack and two nodes | Not built. Two racks of two would admit 21% |
| The view has the caps of the lost servers, and the reserve is smaller by them | Chosen. The cluster admits the same total with and without the rack |

The sum falls with each join. The coordinator clears it once the locks fit beside a whole reserve, so a cluster that has shrunk for good regains one.

`bench --scenario rack-loss --nodes 12 --resources 1500000 --rate 2000 --fill 0.55` had no refusal, and 251 with the release (one run each). With those frame names, both delayed 15 to 16%.

## A second site

With half of 32 nodes behind a link that failed for 60 s, 36% of the first site's requests waited until its return.

| Change | First site's requests over 1.5 s | Longest |
|---|---|---|
| Shards and new groups stay in the primary site, and a silent site is demoted in one view | About 0.4% | 64.7 s |
| A group leaves only after 12 consecutive visits, and returns once it has many users | 0 | Under 0.1 s |

The first step left the shared groups that a chance run of one remote reader had moved. The price of both is that each first use on a remote node crosses the link.
