# The check after the fixes

A model that wrote none of the fixes ran the existing recorders and checkers on a778c56. It found no violation, and repeated no run.

| Run | Requests | Faults | Longest wait |
|---|---|---|---|
| A load generator outside the repository, on 3 to 5 nodes | 4,123,367 | 422 | 10.4 s |
| `test/independent`: selected faults of `agent`, `lease` and `restarts` | 176,723 | 17 | 8.2 s |
| `test/soak`, 110 s | About 770,000 | 11 | 7.8 s |

The faults were kills, power losses, pauses, partitions, old and empty disks, drains and restarts. The runs were short, and did not cover path locks, NFS, upgrades or large clusters.

Before the last fixes, 95 loaded local nodes were each restarted in turn with one seed off, by SIGTERM and by SIGKILL, without a lost lock or a fence. At 15fe026,
`bench --scenario heavy-master --nodes 96 --resources 6000000 --rate 10000 --memory-cap 150MB` had no violation or refusal, and a peak of 20% of the cap. In that one run, 18 requests
waited for the dead master's fence, against none in one run of 23c630f. Two more runs of each, on a loaded machine, showed no regression:

| Requests that waited over 1.5 s | 23c630f | 1e8d50a |
|---|---|---|
| For a conflict with the dead node | 7 and 6 | 9 and 8 |
| Behind such a request | 197 and 102 | 203 and 0 |
| For a lookup | 1 and 2 | 1 and 6 |
