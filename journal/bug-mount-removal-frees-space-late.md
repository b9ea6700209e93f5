# A removal returned before the file's space was free

**Found by** a model-made review of the fix for [reused inode numbers](bug-mount-path-lock-reused-inode.md), which had caused it.

**Symptom.** On a nearly full source, `fallocate` after the removal of a closed file failed with `ENOSPC` in 34 and 31 of 300 attempts. Before that fix it failed in 1.

**Cause.** The mount kept a descriptor of each removed file until a query in the background had found no holder.

**Fix.** The removal waits for that query, and keeps a descriptor only if the file is locked or no answer comes in 100 ms. Then 1 and 0 of 300 attempts failed, as
in the release.

**Cost.** One round trip to a master for each removal of a last name, except on NFS, under the directory's lock. A silent master adds 100 ms.

**Tests.** `TestRemovalOfUnlockedFileKeepsNoDescriptor`.
