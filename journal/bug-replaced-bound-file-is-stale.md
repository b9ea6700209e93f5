# A bind-mounted file gave `ESTALE` after another node replaced it

**Found by** a model-made test with containers.

**Symptom.** A file that was bind-mounted or open with `O_PATH` failed for good after its removal, if it had been idle for 2 s or the mount was then replaced.

**Cause.** Such a file has no handle, so only the mount's descriptor keeps its inode. An idle file has none, and a successor did not know that it must keep one.

**Fix.** The mount reopens the descriptor before it releases the name or meta lock to another node. A successor checks each inherited descriptor for a removal.

**Cost.** One `open` on the source for such a revocation, which waits at most 1 s for it.

**A second fix.** A node that had neither lock, as after another node's `chown`, did not learn of the removal. It now asks the kernel to forget a file whose locks it has lost.
One that the kernel keeps is in use, so the mount keeps its descriptor and checks it once a second.

**What remains.** NFS keeps only files with a handle, Linux before 6.18 cannot be asked to forget a file, and `--max-cached-files` can evict the descriptor.

**Tests.** `TestIdlePathOnlyFileSurvivesRemoval`, `TestRemovedPathOnlyFileSurvivesHandover` and `TestPathOnlyFileWithoutLocksSurvivesRemoval`.
