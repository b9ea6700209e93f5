# A mount by a user other than root lost mapped stores

**Found by** two model-made tests of such mounts.

**Symptom.** A program mapped a file and closed it. Another node truncated it, and then extended it to less than its first size. Stores to the new bytes
were lost without an error, and a load from a new page got `SIGBUS`. In a process that is not dumpable, `sendfile` ended early.

**Cause.** Only root can open such a file in its own mount, to lower the kernel's size. A short read lowered it instead, which the mount did not know. It
raised the size only to its upper bound, and `fuse_send_writepage` omits the bytes past the kernel's size.

**Fix.** Without a descriptor the mount raises the size whenever it exceeds the lower bound. A writeback also no longer extends a file whose size the kernel has too large.

**Cost.** One `statx` for each writeback.

**Test.** `TestUnprivilegedMountResizesMappedFile/store_after_regrowth`. Its other two cases passed before.
