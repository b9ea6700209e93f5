# `chmod` beside appends gave a reader of a mapping `SIGBUS`

**Found by** a model-made review, with nine processes on three nodes and no truncation.

**Cause.** The mount's own `stat` that gave the kernel a new mode counted as one that zeroes the pages past its size. Once the file had grown, reads were failed to protect the new data.

**Fix.** Only a refresh that changes the size counts. The mount also waits longer for its own reply to a `chmod`, whose old size would undo a newer one.

**Test.** `TestMappingBesideOtherIO/load_beside_chmod`.
