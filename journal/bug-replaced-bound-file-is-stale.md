# A bind-mounted file gave `ESTALE` after another node replaced it

**Found by** a model-made test with containers.

**Symptom.** A file that was bind-mounted or open with `O_PATH` failed for good after its removal, if it had been idle for 2 s or the mount was then replaced.

**Cause.** Such a file has no handle, so only the mount's descriptor keeps its inode. An idle file has none, and a successor did not know that it must keep one.

**Fix.** The mount reopens the descriptor before it releases the name or meta lock to another node. A successor checks each inherited descriptor for a removal.

**Cost.** One `open` on the source for such a revocation, which waits at most 1 s for it.

**What remains.** A node that has neither lock, as after another node's `chown`, does not learn of the removal. The kernel reports neither `O_PATH` nor a bind mount,
so the mount would need a descriptor or a lock for each inode that the kernel caches. NFS keeps only files with a handle, and Linux before 6.18 cannot be asked to forget a file.

**Tests.** `TestIdlePathOnlyFileSurvivesRemoval`, `TestRemovedPathOnlyFileSurvivesHandover`; `TestPathOnlyFileWithoutLocksSurvivesRemoval` for what remains.
