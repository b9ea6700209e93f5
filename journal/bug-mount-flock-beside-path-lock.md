# `flock` was granted beside an exclusive `run` of the same file

**Found by** a model-made review of earlier reports.

**Symptom.** Under `run`, a job moved a file or its directory to the locked path, or linked it there. Another node's `flock` of the file succeeded.

**Cause.** The mount remembered that a name had no holder, and checked only the name under which it had last found the file. A review found three more
mistakes. The check was not repeated after a wait. The answer for a silent master, which lists nobody, counted as complete. And a `run` that only
waited for a shared `flock` blocked further shared ones.

**Fix.** The cache is removed: a key with the file's change time would miss a directory that is renamed away and back. Each `flock` verifies the last
name in the source, and searches all path locks if that name is outdated or not the only one. It checks again after a wait, and asks with a
try-lock if an answer is incomplete. A holder of a path that also holds or awaits the file's `flock` resource does not count.

A model-made review found two mistakes in the first version. That resource could belong to another path lock of the same process, so such a holder
now causes a check after the grant. And each renamed file needed the search, so the mount first tries the path that its kernel has for the source's file.
A second review found that the check after the grant took the caller's own `flock` for that of a path lock in its process, and that a symbolic
link made an outdated name pass for a valid one. The mount now leaves out its own locks, and follows no link.

**Cost.** Each `flock` makes three concurrent queries, and three more after a wait. That of a file with several links, or that another machine has renamed since its last lookup, lists the
path locks of all nodes, and so waits for a silent one. Before, only the first `flock` of a file did.

**Tests.** `TestFlockAfterMoveToLockedPath`, `TestFlockBesidePathLocks`, `TestFlockBesidePathLockOfSilentMaster`. The code for NFS was not run.
