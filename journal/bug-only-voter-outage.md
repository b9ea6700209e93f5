# An only voter's outage removed healthy members

**Found by** a model-made test of membership.

**Symptom.** After a network outage of over 12 s, the last member to return was fenced. Under `lease` fencing, the voter's power loss removed every other node.

**Cause.** An only voter has a quorum during its own outage, so the members' timeouts ran. After a power loss its disk may be an old snapshot that lacks a removal, so it repeated every removal that was possible.

**Fix.** The time in which many members are suspects no longer counts toward that verdict. A lease's expiry releases locks only once a third member has stored the death, so two surviving members prove that no removal was lost.

**Still open with two nodes.** A power loss leaves both machines in the same state as this sequence: a partition, a snapshot, the removal of node 2, a grant of its lock, and a restore. Keeping the lock would be a wrong answer in the second case. Never removing node 2 would let its death stop the cluster.

Both were built, and each kept node 2 through the power loss. With the first, `TestLostRemovalIsRepeated` showed a lease for the fenced node 2. With the second, which required a witness or `fence ack`, an isolated node 2 still had its locks after a minute.

**Cost.** With one voter, a fence by lease takes up to 1 s more. If the last possible witness dies first, the locks of both stay until one restarts or gets `fence ack`, as `status` says.

**Tests.** `TestOutageOfOnlyVoterFencesNobody`, `TestPowerLossOfOnlyVoterKeepsLeaseMembers`, `TestOnlyVoterNeedsAWitnessToReleaseALeaseMember`. `TestPowerLossOfOnlyVoterKeepsItsOnlyLeaseMember` is expected to fail.
