# `chmod` beside appends gave a reader of a mapping `SIGBUS`

**Found by** a model-made review, with nine processes on three nodes and no truncation.

**Cause.** The mount's own `stat` that gave the kernel a new mode counted as one that zeroes the pages past its size. Once the file had grown, reads were failed to protect the new data.

**Fix.** Only a refresh that changes the size counts.

Under load the same program then stalled for 5 s, and once missed its own record. A trace showed that a revocation took the reply to a `chmod` as applied while its thread still waited for a
processor. That reply's old size then undid a newer one. The mount now waits until the reply is sent and the thread has run.

**Tests.** `TestLoadBesideAppendsAndChmod/load_beside_chmod`, `TestNewSizeWaitsForUnsentChmodReply` and `TestRevocationWaitsForRunnableCallerOfChmod`.

The same test later showed [another cause](bug-sigbus-beside-appends.md).
