# A drained voter ended its lease although it could not leave

**Found by** a model-made test of operators' procedures.

**Symptom.** A drain of all nodes hung the last job, and got its machine powered off. With one of three voters stopped, the drain of another could neither finish nor be canceled.

**Cause.** A drained node ended its lease before it asked to leave. The last voter has nobody to take its vote, so it stayed a member that owned shards and served nothing.

**Fix.** A drained voter keeps its lease until it has lost its vote, the remaining voters suffice, or all other members are drained voters (`daemon/drain_voter.go`).
SIGINT ends that wait, and the node then keeps its vote.

**Cost.** In a drain of all nodes, the voters leave after the last job.

**Tests.** `TestDrainOfAllNodesServesTheLastJob`, `TestDrainOfANeededVoterCanBeCanceled`.
