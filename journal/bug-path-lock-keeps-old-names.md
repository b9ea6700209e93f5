# A path lock does not follow a rename or a retargeted symbolic link (open)

**Found by** model-made tests of the clients.

**Symptom.** Two callers hold EX on one file in three cases. A holder creates its file and renames it, and another caller locks the new path. A locked file is moved to a path
that someone else has locked. A symbolic link in a locked path is retargeted, and another caller locks the new target by its own path.

**Cause.** A lock has the names from the time of its grant, and the change is a system call that no Loftlock process takes part in.

**What was considered.**

- In the second case both locks are valid, on different files, before the rename. `rename` on a local disk or NFS cannot be refused, and a lock cannot be revoked safely. No fix exists.
  The third case has the same form whenever the new target is locked first.
- Otherwise the later caller could find the holder. After a rename the file system has no trace of the old path, so a listing of all path locks does not identify it. The caller would have to wait for every lock on that file
  system that is older than the file's change time. That serializes the farm's new files, and a holder's second lock would deadlock with any other such holder.
- The holder could watch with inotify and add names. That is late by design, and misses other machines' changes on NFS.

flock(1) has the same result in the second and third case. A program avoids all three by locking the final path, and by not retargeting a link under its lock.

**Tests.** `TestFileIsRenamedUnderLock`, `TestFileIsMovedToLockedPath` and `TestSymbolicLinkIsRetargetedUnderLock` in pathlock are expected to fail.
