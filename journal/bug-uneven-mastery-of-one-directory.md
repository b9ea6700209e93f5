# The files of one directory can be mastered unevenly (open)

**Found by** a model-made simulation of the policy.

**Symptom.** With all files in one directory, and 10,000 resources on each of 96 simulated nodes, one node kept 2.28 times the mean. With 62,500 on each of 24 nodes it was 1.09.
The other recorded case, a heavy master with mixed names, did not repeat: it fell from 5.24 to 1.13 in 20 s.

**Cause.** A fragment has about a thousand files with all their holders, and moves only as a whole. In the test, the fullest of 64 nodes masters one fragment of 1.1 MB and nothing else: 1.89 times the mean.

**What was tried.** Fragments of 256 files lowered that only to 1.46, since a few files have most of the holders, and those arrive after the seal. They also took the memory of opaque names 12% above the
documented formula. A fix would have to split a fragment that has locks. The caps and the reserve do not depend on even mastery.

**Tests.** `TestOneDirectoryIsMasteredEvenly` is expected to fail.
