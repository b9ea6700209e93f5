# The memory reserve counted a draining node

**Found by** a model-made test of the engine.

**Symptom.** With one of four nodes draining, a death left groups without a master beside that empty node.

**Cause.** The watermarks counted its cap, but it was never offered a dead node's group. A restarting node was counted twice.

**Fix.** The watermarks leave out draining members and predecessors. For the locks that were admitted before the drain, a draining node is the last candidate of a rebuild.

**Cost.** During a drain, the cluster admits only what it will admit after it.

**Tests.** `TestDeathDuringDrainLeavesNoGroupUnmastered`.
