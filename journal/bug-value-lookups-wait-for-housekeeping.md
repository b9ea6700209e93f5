# Unlocks with value blocks took seconds on a busy link

**Found by** a model-made test of the core, as slow try-locks under caps of 1 MiB.

**Symptom.** Without any fault, an unlock took 2.5 s, and the node's try-locks in its group waited behind it. Other nodes still saw the lock as held. That may explain finding 4 of [the fourth check](independent-check-4.md), which had such unlocks and small caps, but its record was not examined again.

**Cause.** The first store of a writer without `WithValue` needs a lookup. If the link had no credit for it, or the directory's link had none, it was dropped until the next housekeeping, when all such lookups competed for the same credit again. With long names, one passed every 250 ms. A master's claims were dropped in the same way.

**Fix.** Both wait in a queue for credit, and the directory's `Retry` starts the usual backoff of 1 to 32 ms.

**Tests.** `TestStoresOfLongNamesAreReleasedPromptly` (1 of 20 releases before), `TestFirstReadsOfManyValuesAreGrantedPromptly` (23 of 300 grants), `TestStoresDoNotWaitForTheCreditOfAFormerDirectory`.
