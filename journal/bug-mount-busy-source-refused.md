# A busy source could not be mounted

**Found by** a model-made review of [a fix](bug-mount-two-lockspaces.md).

**Symptom.** In a cluster with two types of source, a correct mount failed after 30 s while jobs created files in the source's root.

**Cause.** The comparison of the sources needed each directory's change time to last for one attempt, even if no other mount had that inode number.

**Fix.** The mounts compare the inode number first, then the second of the change time, and only then the whole time. A start still fails if two directories in different lockspaces and formats have one number, and both change in every second for 30 s.

**Tests.** `TestBusySourceIsMountedBesideOtherFormat`.
