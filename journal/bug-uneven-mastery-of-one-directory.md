# The files of one directory can be mastered unevenly (open)

**Found by** a model-made simulation of the policy.

**Symptom.** With all files in one directory, and 10,000 resources on each of 96 simulated nodes, one node kept 2.28 times the mean. With 62,500 on each of 24 nodes it was 1.09.
The other recorded case, a heavy master with mixed names, did not repeat: it fell from 5.24 to 1.13 in 20 s.

**Cause.** Not confirmed. The result depends on the scale, as it would if single fragments exceed a node's share: a fragment has about a thousand files with all their holders, and moves only as a whole.

**What was considered.** Sealing fragments earlier would change the memory of every directory and the groups of a running cluster. The caps and the reserve do not depend on even mastery, so no fix was built.

**Tests.** `TestOneDirectoryIsMasteredEvenly` is expected to fail.
