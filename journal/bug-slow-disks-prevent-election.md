# Voters with slow disks elected no coordinator

**Found by** a model-made search for unreliable tests.

**Symptom.** A cluster of a test had no coordinator for 30 s on a loaded machine. The log does not show the cause. In the simulator, writes of 1.2 s give that symptom: no election of three voters ended within 200 s.

**Cause.** An election needs several writes in a row, but a candidate campaigned again after at most 2.25 s, which discarded the votes.

**Fix.** A repeated campaign waits for three of the voter's recent write durations, up to `failure_timeout`. The first commit gets twice that. The same elections now take about 11 s. A model-made review showed that a voter with a fast disk still interrupted a slow one. So after about ten failed campaigns, a candidate that has won its pre-vote waits 4 s longer.

**Cost.** On slow disks, or after a long time without a quorum, a split vote takes longer.

**Tests.** `TestVotersWithSlowDisksElectACoordinator`, `TestOldSlowWritesDelayNoElection`, `TestCandidateWaitsForTheVoteOfASlowDisk`.
