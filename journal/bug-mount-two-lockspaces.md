# One file system was accepted in two lockspaces

**Found by** a model-made review of the journal.

**Symptom.** A mount of an NFS server's own disk and a mount on its client both started with different lockspaces, and then excluded nothing. So did mounts through NFS 4.0 and another version.

**Cause.** The mounts compared their directories by file handle, which differs in those cases.

**Fix.** The inode number and the change time of a directory are equal on the server and its clients. If the cluster has mounts with several lockspaces and several formats of
file handles, a starting mount passes a barrier. At it, each mount declares its lockspace for the current state of its source and of that directory's ancestors. The result
counts for each directory that has not changed meanwhile. A marker file would tell a snapshot from its origin, but cannot be written on a read-only or squashed export.

**Cost.** Five more locks for each mount, and twelve for each compared directory. In such a mixed cluster, a start waits for a frozen mount or a dead node, and fails after 30 s. A snapshot
that is mounted beside its origin is refused until one of the two directories has changed; the error says so. A mount of 23c630f is not compared.

A mount whose source hangs was at first not compared either. It now declares the inode numbers from its start, with a time that matches every other. So an outage prevents
only the start of a mount of another type and lockspace that has a directory with the same inode number, such as the root of another XFS.

**Tests.** `TestServerAndClientNeedOneLockspace`, `TestReplacedMountRefusesOtherLockspace` and `TestHungSourceDoesNotBlockMountOfAnother`. A FUSE loopback stands for the NFS client, and now reports its root's inode
number, as NFS does. No NFS server was run. `TestMountWithHungSourceRefusesOtherLockspace` covers the hang.
