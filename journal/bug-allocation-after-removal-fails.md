# An allocation right after a removal got `ENOSPC`

**Found by** the measurements of [an earlier fix](bug-mount-removal-frees-space-late.md).

**Symptom.** On a nearly full source it failed in about 1 of 300 tries, and far more often if another node had examined the file.

**Cause.** The source frees the space with the last descriptor. The kernel sends `RELEASE` and `FORGET` after the calls have returned, and other mounts notice the removal by polling.

**Fix.** A write, allocation, copy or creation that gets `ENOSPC` or `EDQUOT` is repeated for 2 s. An append with `O_SYNC` is not, since only its flush may have failed, nor is any call on NFS.

**Cost.** A full source reports its error 2 s later, and the call keeps its locks meanwhile. That repeats every 10 s, or after a possible removal.

**Test.** `TestAllocationAfterRemoval`.
