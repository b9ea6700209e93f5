# A path lock does not follow a rename or a retargeted symbolic link (open)

**Found by** model-made tests of the clients.

**Symptom.** Two callers hold EX on one file in three cases. A holder creates its file and renames it, and another caller locks the new path. A locked file is moved to a path
that someone else has locked. A symbolic link in a locked path is retargeted, and another caller locks the new target by its own path.

**Cause.** A lock has the names from the time of its grant, and the change is a system call that no Loftlock process takes part in.

**No fix exists for the second case.** Both locks are valid, on different files, before the rename. `rename` on a local disk or NFS cannot be refused, and a lock cannot be revoked safely.
The third case has the same form whenever the new target is locked first.

**What was tried** for a caller that arrives after the change. Three prototypes were built in the Go client, and none was kept.

| Prototype | What it fixed | Why it failed |
|---|---|---|
| The caller waits for each holder whose path is missing and whose lock is older than the file's change time | `TestFileIsRenamedUnderLock` | A lock on a path that is never created, the usual lock file, leaves the same state in the file system. Try-locks of unrelated files failed in two tests of `TestPathLocks`, and a third deadlocked |
| The holder watches its directory with inotify, and locks the new name | Late callers | A try-lock right after the rename was still granted in 120 of 300 rounds. inotify also misses other machines' changes |
| Each caller lists all path locks, and resolves them again | The retargeted link, for an absolute path | Beside one silent node of eight, 0 of 20 unrelated locks were granted, against 14. 1,022 locks took 90 s, where 1,500 take 1.3 s. Every path lock would fail once a node holds over 4,096 locks, and the studio's nodes hold far more |

flock(1) has the same result in the second and third case. A program avoids all three by locking the final path, and by not retargeting a link under its lock.

**Tests.** `TestFileIsRenamedUnderLock`, `TestFileIsMovedToLockedPath` and `TestSymbolicLinkIsRetargetedUnderLock` in pathlock are expected to fail.
