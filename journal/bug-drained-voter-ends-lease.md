# A drained voter ended its lease although it could not leave

**Found by** a model-made test of operators' procedures.

**Symptom.** A drain of all nodes hung the last job, and got its machine powered off. With one of three voters stopped, the drain of another could neither finish nor be canceled.

**Cause.** A drained node ended its lease before it asked to leave. The last voter has nobody to take its vote, so it stayed a member that owned shards and served nothing.

**Fix.** A drained voter keeps its lease until the coordinator has taken its vote, or all other members are drained voters (`daemon/drain_voter.go`).
A first version predicted the coordinator's decision, which a model-made test showed to be wrong beside a stopping voter and for simultaneous drains.
SIGINT ends that wait, and the node then keeps its vote.

**Cost.** In a drain of all nodes, the voters leave after the last job. A coordinator of 23c630f ignores the offer of a vote, as a model-made test of a mixed cluster showed.
So after twice `failure_timeout` the voter asked to leave anyway, if all other voters were active. That fallback was deleted once such a coordinator could no longer connect.

**Tests.** `TestDrainOfAllNodesServesTheLastJob`, `TestDrainOfANeededVoterCanBeCanceled`, `TestDrainBesideAStoppingVoterCanBeCanceled`.
