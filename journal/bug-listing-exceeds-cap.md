# A listing exceeded a small cap, and ended its caller's session

**Found by** a model-made stress test.

**Symptom.** One `ListLocks` of 4,096 locks took a node with 1 MiB to 140% of its cap. The daemon then discarded the output of the caller, which lost
its locks.

**Cause.** An answer of any length was accepted while the buffers were below their limit before it.

**Fix.** An answer that is larger than the buffers' limit fails, with its length, if it would take the node above 93% of its cap.

**Cost.** Such a caller must ask for fewer entries.

**Tests.** `TestListingStaysWithinASmallCap`.
