# `recover` beside a running cluster stopped its voters

**Found by** a model-made test of the fix that records each recovery in the quorum file. The released version does not have the bug.

**Symptom.** After `recover --all-stopped` on one stopped server, the running voters could never write again, so nobody was fenced.

**Fix.** With a quorum file, `recover` first dials its seeds with the cluster key, and refuses if one answers. A cluster that it cannot reach is still stopped, which is the purpose of the record.

**Test.** `TestRecoverLeavesTheQuorumFileOfARunningCluster`.
