# A FORGET during a lookup erased the record of a cached entry

**Found by** a model-made independent check, once in 424,431 reads. A later model-made test with idle periods found the cause.

**Symptom.** For 1 s after another node's rename over a file, `open` gave the replaced file.

**Cause.** A revalidation that finds another node ID forgets that ID and looks the name up again. The mount recorded the entry of the second
lookup before it counted that lookup. The FORGET came in between, took the count to zero and erased the record.

**Fix.** The entry is recorded last. It costs nothing.

**Test.** `TestEntryOfForgottenNode`, which failed in its 57th directory.
