# A tree lock excluded no other machine

**Found by** a model-made test that gave each node its own boot ID and mount table.

**Symptom.** On shared FUSE storage, or for a missing directory, another machine got EX on a file below an exclusive tree lock.

**Cause.** Guards and intentions followed only the volume's path names, which there contain the machine's boot ID. The names that conflict
across machines, the absolute path and the source's path, had no tree. The volume's path names also differed between NFS 3 and NFS 4 with a
pseudo-root, and by reading between CephFS or Lustre mounts of different subdirectories.

**Fix.** A directory has a tree name for each of its names except a relative one: each absolute spelling, the source's path, and on NFS and cluster file
systems its inode and its entry. The path names of CephFS and Lustre include the source's subdirectory. A guard takes the volume's names first, so that a
waiting tree lock holds nothing that a job below it needs.

**Rejected.** Inode names alone miss a directory that is created under the lock. Entry names alone miss a tree lock on a mount point.

**What remains.** Two NFS mounts that differ both in the mount point and in the server's path share no name for a directory above one's mount point, or
for one whose parent is missing. Two plain locks on such a path share none either.

**Cost.** A path lock has one more intention for each directory, and three more on NFS and cluster file systems. They are sent in the same write.
Python's median for an acquisition and release on a local disk, five directories deep, was 0.80 to 0.92 ms against 0.77 to 0.86 ms before, in three alternating runs on a
busy machine. NFS was not timed. A tree
lock takes one more round trip. A tree lock also covers its absolute path on other machines' local disks, and file systems that are mounted below it.

**Tests.** `TestTreeLocks/OtherMachine`, `TestTreeNamesAreSharedBetweenMachines`, and Python's `test_names_are_shared_between_machines`. The last two use
invented mount tables; no CephFS or Lustre was run. In a guest with NFS 3 and 4.2 mounts of one export, four pairs of a tree and a file conflicted in Go and
Python, and none had before.
