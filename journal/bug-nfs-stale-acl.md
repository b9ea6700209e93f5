# An NFS client kept old ACLs and extended attributes

**Found by** model-made tests with two NFS clients.

**Symptom.** A counter in an extended attribute reached 11 instead of 20 under `flock`, and an excluded user could still read. On NFS 3, the second of two quick changes of an ACL never arrived.

**Cause.** The mount relies on a new change time to end the client's caches. Linux takes that time for its own if the file is open for writing, unless the last I/O on it was direct.
And the time stays the same within one tick of the server's clock, which the mount handled only for directory entries.

**Fix.** Each open for writing starts a direct write from an invalid address, which fails without a request, and holds the `meta` lock until then. Changes of attributes repeat that write, in case the kernel
resets the state; Linux 6.1, the only one tested, may not need that. A change of an extended attribute sets the access time to its own value until the change time is new.
An NFS lock also drops those caches, but waits in the server's grace period, and conflicts with programs' locks.

**Cost.** One request for the first such change under a grant, and up to one tick if the time has not moved.

**Tests.** `TestSharedWithNFS/ACLBesideWriter`, which shows the bug only on NFS, and `ChangeTimes`, which needs a kernel with coarse file times.
