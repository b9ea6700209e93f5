# A range request behind a silent node blocked compatible ones

**Found by** a model-made test of the engine.

**Symptom.** A writer for bytes that a paused node held in PR got a ticket, and later readers waited for the fence.

**Cause.** The check that parks such a request without a ticket left ranges out.

**Fix.** It searches the conflicting holders of a range too.

**Tests.** The script `silent_range_holder`.
