# Four queries for a silent node blocked all other queries

**Found by** a model-made test of the engine.

**Symptom.** While four range queries waited for a paused master, a query for a file of a healthy node waited until the fence.

**Cause.** A daemon runs four dumps at a time to bound their memory, and a waiting one kept its slot.

**Fix.** A dump that has received no entry for 100 ms does not count.

**Tests.** `TestQueriesForSilentMasterDelayNoOtherQuery`.
