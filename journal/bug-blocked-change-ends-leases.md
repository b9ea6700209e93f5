# A change that most voters could not store ended all leases

**Found by** an earlier model-made test. **Symptom.** If most voters' disks failed after a demotion, every node was suspended.

**Cause.** Raft holds the quorum checks behind the write of the promotion.

**Fix.** Once a voter's write has been blocked for 0.5 s, all voters confirm their term outside Raft. A model-made review showed that counting only the blocked ones was too little. A quorum of answers renews the leases. That proves what Raft's own check does: each answer follows the renewals, and the term in a voter's memory is never below one in which it has voted.

**Cost.** Elections, promotions and removals still wait for the disks. An earlier release logs the new messages as malformed, and ignores them.

**Tests.** `TestLeasesOutlastAChangeThatMostVotersCannotStore`, `TestBlockedCoordinatorGrantsNoLeaseWithoutAQuorum`, `TestHealthyAndBlockedVotersRenewLeasesTogether`, `TestSlowWritesOfAllVotersEndNoLease`.
