# A suspended mount kept the pages after a dirty one

**Found by** a model-made reading of the documented limits.

**Symptom.** Those pages stayed readable although another node could get the lock.

**Cause.** An invalidation proceeds in order, and waits at a dirty page for its writeback, which waits for the end of the suspension.

**Fix.** Each such writeback starts another invalidation after its page.

**Cost.** One thread for each dirty page, up to 1,024 for the mount. The pages after those stay readable. Accepting the writebacks into memory was rejected, since that has no bound.

**Test.** `TestSuspendedMountDropsPagesAfterDirtyOnes`.
