# The stall of an unrelated node ended a large group's reservation

**Found by** a model-made test of the core in this round.

**Symptom.** After a 2 s pause of another node, a large group had no standby. The cluster filled, its master died, and it stayed without a master.

**Cause.** A group at its limit keeps asking other nodes for more room. When one did not answer, the existing reservation was canceled too, and no node had room for a new one with its margin.

**Fix.** A silent candidate counts as a decline. A group without a standby finally asks for its exact size.

**Tests.** `TestStallOfOtherNodeKeepsStandby`.
