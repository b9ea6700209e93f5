# A node that returned used up the memory reserve

**Found by** a model-made test of the core in this round.

**Symptom.** A full cluster lost a node. When that returned, its clients filled it before the survivors had moved groups back, and the next death left hundreds of groups without a master.

**Cause.** Admission looked only at the node's own memory.

**Fix.** A node refuses its clients while the other nodes are on average above the admission watermark.

**Cost.** The clients of such a node wait until the groups have moved.

**Tests.** `TestEmptyNodeAdmitsNothingWhileOthersUseTheReserve`.
