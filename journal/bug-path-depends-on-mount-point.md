# A path lock depended on the caller's mount point

**Found by** a model-made test of the clients.

**Symptom.** Without a fault, two callers held EX on one file: through a bind mount or a container's volume while the file or its directory was missing, or on two Loftlock mounts of which one shows a subdirectory. A reader could get a stale value block as valid.

**Cause.** A local disk had no name for a path from the root of its file system, so only the entry and the inode were common, and a missing file has neither. On a Loftlock mount that path started at the mount's own source. `Value` compared only two of the names.

**Fix.** Every file system has the name VOLUME`path/`PATH, and a Loftlock mount also `source/`PATH, in Go and Python. The search for hard links lists these names. A value block is valid only if the path's names all have it.

A second attempt kept the block valid between machines that lock the same path on their local disks. A model-made test of it got an overwritten block as valid, after a writer on a bind mount had died, so it was undone.

**Cost.** The value block of a local path no longer passes between machines. One more name, and so one more round trip, for each path lock on a local disk or a mount. Python reads the mount table at each resolution. Old and new clients share all other names. On a local disk, their searches for hard links do not find each other's locks on a file that was created under the lock, so a machine's clients are upgraded together.

**Tests.** `testBindMountOfMissingDirectory`, `testBindMountOfNewFile` and `testValueOfOtherMountpoint` in pathlock, and Python's `test_caller_with_other_mounts_conflicts`.
