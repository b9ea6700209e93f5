# A path lock depended on the caller's mount point

**Found by** a model-made test of the clients.

**Symptom.** Without a fault, two callers held EX on one file: through a bind mount or a container's volume while the file or its directory was missing, or on two Loftlock mounts of which one shows a subdirectory. A reader could get a stale value block as valid.

**Cause.** A local disk had no name for a path from the root of its file system, so only the entry and the inode were common, and a missing file has neither. On a Loftlock mount that path started at the mount's own source. `Value` compared only two of the names.

**Fix.** Every file system has the name VOLUME`path/`PATH, and a Loftlock mount also `source/`PATH, in Go and Python. The search for hard links lists these names. A writer stores a hash of its path under these names, and a reader that finds another hash reports an invalid block.

The first attempt required the same valid value under every name. test/independent then read invalid blocks without a fault, since writers on other machines share only the absolute path of a local file. So on a local disk an invalid hash is
accepted. **Open:** if a writer on another mount point of a local disk dies, its hash is invalid too, and the old block stays valid. `TestWriterDiesOnOtherMountpointOfLocalDisk` is expected to fail. A fix needs the engine to tell a block that was never written from an invalidated one.

**Cost.** One more name, and so one more round trip, for each path lock on a local disk or a mount. Python reads the mount table at each resolution. Old and new clients share all other names. On a local disk, their searches for hard links do not find each other's locks on a file that was created under the lock, so a machine's clients are upgraded together.

**Tests.** `testBindMountOfMissingDirectory`, `testBindMountOfNewFile` and `testValueOfOtherMountpoint` in pathlock, and Python's `test_caller_with_other_mounts_conflicts`.
