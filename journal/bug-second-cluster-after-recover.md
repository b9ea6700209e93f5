# Two clusters served after `recover`

**Found by** two model-made tests.

**Symptoms.** Two old voters that booted after `recover`, with the quorum file and without the network, formed the old cluster and granted a held lock.
And after `recover` on all nodes within 2 s, several became coordinators, and two jobs held one lock with the same sequence number.

**Causes.** A voter compared only its own record in the quorum file. The generation of a recovery is its time in periods of 2 s, so simultaneous ones were the same generation with different logs.

**Fix.** Reading the other voters' records is not enough, since the recovered cluster may have none of them, and has no record until it starts. So offset 0 of the file holds the latest
generation. `recover` writes it, above any that it finds. A voter of an earlier generation counts its disk as empty, and its writes fail.

Messages and disks name the recovered node, which orders equal generations. A witness also keeps its generation for `failure_timeout` after it has stored a coordinator's admission,
as a member does. Making the generations differ by the node number was rejected: it would put epochs hours ahead of the clock.

**Not covered.** Without a quorum file, recoveries on two nodes that cannot reach each other can both serve if enough seeds hear nothing of the first for `failure_timeout`.

**Cost.** `recover` needs the quorum file, and refuses one with another cluster's records. A record also names its writer's present key, so that
`recover` on an empty disk finds the cluster's ID after a key rotation. Before, such a cluster never served.

**Tests.** `TestOldVotersFindARecoveryInTheQuorumFile`, `TestRecoveriesOnAllNodesAtOnceGiveOneCluster`, `TestWitnessesOfOneRecoveredNodeRefuseAnother`,
`TestRecoverRecordsItsGenerationInTheQuorumFile`.
