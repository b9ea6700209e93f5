# A path lock from a chroot, or through `/proc/PID/root`, conflicted with nobody

**Found by** a model-made test of the clients. A model-made review of it found the third case.

**Symptom.** A second EX lock was granted on a file on shared storage: from a chroot whose root is not a mount point, through `/proc/PID/root` of a container, and for a missing file directly below a root that is on shared storage.

**Cause.** mountinfo omits the mount that contains such a chroot, and the clients took it for a local disk. They followed the text of a link in `/proc`, which is `/`. A path of which only `/` exists got no names of its volume.

**Fix.** The Go and Python clients refuse the first two with an error. They compare the mount and inode of a link in `/proc` with those of its text.
A model-made test of the first version found four more cases: a missing file below a local root, a working directory in another namespace or covered by a mount, and procfs under another name.
So only the root of a whole local file system omits the names of its volume, the working directory is compared too, and such a link is recognized by its size and mode.
A third test found that a simultaneous rename failed the comparison, so the walk is tried ten times.

**Cost.** A chroot must be a mount point, also on a local disk, since its path in the file system is hidden otherwise. `/proc/self/fd/N` of a removed file is refused. Every path lock reads mountinfo.

**Another mount of a local root.** A path of which only such a root exists did not conflict with its spelling through another mount point of that root. Giving it the names of its volume fixed that, and was undone:
it then no longer shares its value block and sequence numbers with the opaque name, and `TestPromises` had about 110 violations in each scenario, many without a fault.
Now the other caller adds the holder's name instead. It recognizes a root as the caller's own, or by a procfs on its `proc`, which a container's recursive bind mount has.
`TestMissingPathBelowBindMountOfRoot` and two cases of the Python test failed without that. The cost is a round trip below such a mount, and that `/host/a` conflicts with the container's own `/a`.

**A directory that the holder creates.** A model-made test of the clients found two holders through a hard link in such a directory, and through a bind mount of it.
So the holder locks its volume's name after all, for one more round trip, but reads no sequence number or value block from it. A caller that waits for such a spelling sees the directory, and reads both.
`TestMissingPathBelowBindMountOfNewDirectory` and Python's `test_link_in_new_top_directory_conflicts` failed without that.
A model-made review showed a further cost: such locks now count toward the link search's limit of 4,096. That refusal is milder than two holders, and has an upgrade step.

**Tests.** `testChroot`, `testRenamedWorkingDirectory`, `testCoveredWorkingDirectory` and `testRootOfOtherNamespace` in pathlock, and Python's `test_caller_with_other_root_conflicts_or_is_refused`. All failed without the fix.
