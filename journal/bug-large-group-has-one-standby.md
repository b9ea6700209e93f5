# A large group survives only one death in a full cluster (open)

**Found by** a model-made test of the core in this round, by reading.

**Symptom.** From eight nodes on, the reserve is for two deaths. If those are the standby and the master of a group above 7% of a cap, and all other nodes are at the admission watermark, the group stays without a master until locks are released.

**Cause.** A group has one standby, and must be rebuilt on one node.

**What was considered.** A second standby would raise a large group's memory from two to three times its size, and so lower the largest group that a nearly full cluster admits. It was not built.

**Tests.** `TestLargeGroupSurvivesDeathsOfStandbyAndMaster` is expected to fail.
