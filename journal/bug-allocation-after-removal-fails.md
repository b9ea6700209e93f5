# An allocation right after a removal got `ENOSPC`

**Found by** the measurements of [an earlier fix](bug-mount-removal-frees-space-late.md).

**Symptom.** On a nearly full source it failed in about 1 of 300 tries, and far more often if another node had examined the file.

**Cause.** The source frees the space with the last descriptor. The kernel sends `RELEASE` and `FORGET` after the calls have returned, and other mounts notice the removal by polling.

**Fix.** A write, allocation, copy or creation that gets `ENOSPC` or `EDQUOT` is repeated for 100 ms, or until 2 s after the last possible removal. An append with `O_SYNC` is not, since only its flush may have failed, nor is any call on NFS.

**Cost.** A full source reports its error that much later, and the call keeps its locks meanwhile. At first each removal permitted another 2 s, and a model-made review
then measured 50 s for the truncation of a log with 24 writers. For 30 s after a failed wait, a call now waits only until 100 ms after a removal, so it can still fail on a node that has not noticed one.

**Test.** `TestAllocationAfterRemoval`.
