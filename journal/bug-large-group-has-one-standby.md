# A large group survived only one death in a full cluster

**Found by** a model-made test of the core, by reading.

**Symptom.** From eight nodes on, the reserve is for two deaths. If those were the standby and the master of a group above 7% of a cap, and all other nodes were at the admission watermark, the group stayed without a master until locks were released.

**Cause.** A group had one standby, and must be rebuilt on one node.

**Fix.** A large group has a standby for each death that the reserve covers, and grows only while all of them have room.

**Cost.** From eight nodes on, a group above 4.5% of a cap (68 MB by default) is charged up to 3.5 times its size instead of 2.25.

**Tests.** `TestLargeGroupSurvivesDeathsOfStandbyAndMaster`.
