# The memory reserve counted a draining node

**Found by** a model-made test of the engine.

**Symptom.** With one of four nodes draining, a death left groups without a master beside that empty node.

**Cause.** The watermarks counted its cap, but it was never offered a dead node's group. A restarting node was counted twice.

**Fix.** A draining node is the last candidate of a rebuild, and the watermarks leave out predecessors. Leaving out draining members too was undone: a model-made test found that at 45% of the caps it refused the jobs that the drain waited for.

**Cost.** Such a drain cannot finish until the others have room.

**Tests.** `TestDeathDuringDrainLeavesNoGroupUnmastered`.
