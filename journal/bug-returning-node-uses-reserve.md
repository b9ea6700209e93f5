# A node that returned used up the memory reserve

**Found by** a model-made test of the core in this round.

**Symptom.** A full cluster lost a node. When that returned, its clients filled it before the survivors had moved groups back, and the next death left hundreds of groups without a master.

**Cause.** Admission looked only at the node's own memory.

**Fix.** A node that has joined refuses its clients until the others are on average below the admission watermark. The first version did so at any time, and `TestCapRefusesNewLocksAndKeepsOldOnes` then got a refusal from a stale summary.

**Cost.** The clients of such a node wait until the groups have moved.

**Tests.** `TestEmptyNodeAdmitsNothingWhileOthersUseTheReserve`.
