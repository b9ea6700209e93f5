# A path lock on a mount also locked the next file with its inode number

**Found by** a model-made test of the mount.

**Symptom.** A job replaced its file under `run`, and created another 3.5 s later. `flock -n` of that one failed on another node.

**Cause.** The lock's `O_PATH` descriptor kept only the mount's inode, so ext4 reused the number of the source's.

**Fix.** The mount that removes a file's last name keeps a descriptor of it while its `flock` resource has a holder. A file handle in the resource's name
would have kept old and new mounts from excluding each other.

A replacement inherits these descriptors. Their bound, beyond which the false conflict returns, has risen from 256 to a quarter of `RLIMIT_NOFILE`, at most 32,768. A model-made review showed that
without one the whole mount fails with `EMFILE`. Their queries share a rate of 250 a second.

The false conflict remains on NFS, where a descriptor keeps no inode, and after that mount has crashed or stopped. A prototype gave the descriptor to a process that lasted
until the unlock. It outlived the mount's crash, but `umount` of the source then failed with `EBUSY` after all mounts had ended. That trial showed the false conflict neither with nor without the prototype.

**Cost.** [One query](bug-mount-removal-frees-space-late.md) for each removed file.

**Tests.** `TestPathLockKeepsRemovedInodeAllocated`, `TestHandoverKeepsRemovedInodeAllocated`, `TestManyRemovedInodesStayAllocated` and `TestRetainedInodesLeaveDescriptorsFree`.
`TestCrashOfMountKeepsRemovedInodeAllocated` and `TestRemovedInodesBeyondDescriptorShareStayAllocated` are expected to fail.
