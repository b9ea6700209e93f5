# A path lock on a mount also locked the next file with its inode number

**Found by** a model-made test of the mount.

**Symptom.** A job replaced its file under `run`, and created another 3.5 s later. `flock -n` of that one failed on another node.

**Cause.** The lock's `O_PATH` descriptor kept only the mount's inode, so ext4 reused the number of the source's.

**Fix.** The mount that removes a file's last name keeps a descriptor of it while its `flock` resource has a holder. A file handle in the resource's name
would have kept old and new mounts from excluding each other.

A replacement inherits these descriptors. The false conflict remains on NFS, where a descriptor keeps no inode, after that mount has crashed or stopped,
and beyond 256 such files. Without a bound, they would use up the descriptors for open files.

**Cost.** [One query](bug-mount-removal-frees-space-late.md) for each removed file.

**Tests.** `TestPathLockKeepsRemovedInodeAllocated` and `TestHandoverKeepsRemovedInodeAllocated`. `TestManyRemovedInodesStayAllocated` and
`TestCrashOfMountKeepsRemovedInodeAllocated` are expected to fail.
