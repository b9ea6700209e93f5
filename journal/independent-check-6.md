# A model-made check of the promises, from 050ec24 to c7b9a15

It used small clusters with caps of 2 to 64 MiB, under `lease` and `agent` fencing. The faults were kills, pauses, cut links, power losses, old and empty disks, restarts, stopped clients and link delays.

| Load | Requests | Faults | Of those, on c7b9a15's code |
|---|---|---|---|
| Go client | 3,180,786 | 409 | 915,058 and 118 |
| Python, `run` and `flock` | 139,797 | 94 | 54,529 and 46 |
| `test/independent` | 323,404 | 38 | 156,115 and 19 |
| A mount's data and names | 176,877 | 171 | 69,853 and 66 |

It found one outage, which `TestVoterCatchesUpAfterASecondRestart` shows.

One run reported three overlaps of PR with CW. By its record, the CW holder had asked to convert to PR, and was killed after its client's downgrade and before it recorded the grant. That was judged an error of the checker, and was not reproduced.

It did not check scale, upgrades, a single voter, `recover`, clock steps, real fence devices, embedded nodes or NFS.
