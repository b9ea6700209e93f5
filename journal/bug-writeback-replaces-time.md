# The writeback of earlier stores replaced a modification time

**Found by** a model-made test of the mount.

**Symptom.** After a store, `futimens` and `munmap`, the file had the time of the `munmap`.

**Cause.** A change of times took only the meta lock, and the pages were written later.

**Fix.** It first writes back this node's pages, and pins the write lock in PR for those of the others.

**Cost.** Setting the modification time of a file waits for a writer on another node.

**Test.** `TestMappingBesideOtherIO/time_after_store`.
