# A rename outside a mount is not reported (partly open)

**Found by** a model-made review, and shown by model-made tests.

**Symptom.** A rename put a file under two exclusive locks. If the daemon was silent, or the dump lacked a silent node's locks, `Valid` stayed true and the release reported nothing.
A caller that only waited below a renamed directory was reported as a second holder.

**Cause.** A query that failed counted as "no holder", and an incomplete one was even cached. The check discounted the waiters for the lock's inode, but not those for its entry.

**Fix.** Go and Python use their common tests for a complete dump. After an incomplete one they try-lock the name, which also has a silent master replaced. If that fails too,
the lock is not valid for the moment, and the release waits for an answer.

**Cost.** A holder that has created or replaced its file since its last check sees an invalid lock while its daemon restarts. Its release can wait for the fence of a node that may hold the new inode.

**Tests.** `TestRenameBesideSilentDaemonIsReported`, `TestPathChanges/WaiterForEntry`, and Python's `test_rename_beside_incomplete_dumps_is_reported`.

## Open

Nothing reports a file that was created under its lock and then renamed. A set does not report a file beyond those that it keeps open, although the other holder does if it checks first.
No option was built.

| Gap | Option | Obstacle |
|---|---|---|
| A created file | Open it at the first check that sees it | `run` makes no check before the release. On NFS the open file would make the job's own `rm -r` fail |
| | inotify on the directory | It gives the new name only within that directory, and misses other machines. A user has 128 instances by default |
| | The other holder looks for a lock whose path is missing | Every job that has yet to create its file matches |
| A set's later files | Keep all open, or search the locked paths for the inode number | As in [bug-set-reports-reused-inode.md](bug-set-reports-reused-inode.md): a number that is not kept open is reused, and would fail correct jobs |

`TestFileIsRenamedUnderLock` and `TestLargeSetReportsRenameOfItsLastFile` are expected to fail.
