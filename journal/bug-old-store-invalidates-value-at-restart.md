# A restart invalidated a confirmed value block

**Found by** a model-made test, in 2 of 39 recorded runs under faults.

**Symptom.** A Go client stored a value with `ConvertAsync(PW, nil)`, and later another with a confirmed conversion. A planned restart of its daemon then invalidated the block.

**Cause.** A store without a callback asked for no confirmation, and marked the lock as unconfirmed for good.

**Fix.** Every store in a down-conversion asks for a confirmation, and the mark is deleted. That costs one event for each such store.

**Test.** `TestRestartKeepsValueAfterEarlierStoreWithoutCallback`.
