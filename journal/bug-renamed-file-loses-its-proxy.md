# A renamed file loses its lock

**Found by** model-made tests.

**Symptom.** A file that was created under a path lock and then renamed got a second holder: after a drain or unmount on the renaming node, after a brief lock by the writer's own job,
and after a conversion down and up. After the rename of a directory, so did a file that was later created, replaced or linked. A directory could also bring a locked file to a locked path.

**Cause.** The renaming mount held the file's inode in its own session, chosen once. It recognized the writer's grant by mode and sequence number. Nothing examined the paths below a directory's destination.

**Fix.**

- Only the writer's job gets a proxy, and other jobs' changes are refused. The proxy has the writer's PID, and the daemon keeps it after the mount's end until the writer's lock has gone.
- The rename of a directory gives a writer that lacks it the entry name, which also covers later files. A second link then adds the inode.
- For a request of the writer's job, the proxy converts to NL and back in one write, so it queues behind that request.
- A dump marks the asking node's converted locks, and a conversion keeps a lock's age. So the mount tells it from the process's next lock.
- Each lock below a directory's destination is compared with the holders of the file that arrives, including those of its other links.

| Option | Why not |
|---|---|
| Refuse every such rename | A job that renders into `partial` and renames that is plain use |
| Keep the proxy while the process holds the name | A service that reuses one temporary name would keep all its results locked |
| The age alone | Built first. It has a resolution of 1 s, so a process that locked its path again at once kept the old proxy |
| A proxy for any change on the writer's node | Built first. In a random test of locks, `flock`s, links and renames on three nodes, a writer between two of its names got one, and then waited for it behind other jobs |
| A guard on the whole destination | It blocks other jobs' files there, and misses links |

**Cost.** Another job's rename of a file that is being created under a lock fails with `EBUSY`. A mount cannot be replaced while a proxy waits behind its job.
The mark takes a bit of the age, which now wraps after 97 days. A converted lock that was taken within 2 s of its predecessor's grant counts as that one, and prolongs its proxies.

**Tests.** `TestChangesUnderPathLocks`, `TestRenamedFileStaysLockedAfterEndOfMount`, `TestRenamedFileStaysLockedAfterConversionDownAndUp`, `TestRenamedFileIsFreeBesideNextLockOfItsFirstPath`.

## A restart of the daemon after the mount's end

**Found by** a model-made test. The fix above had caused the first symptom.

**Symptom.** After a mount's crash, a planned restart of the daemon became a shutdown, which killed every job of the node. After a crash of the daemon, the renamed file got a second holder.

**Cause.** The proxies stayed in the ended mount's session, which no process could replay.

**Fix.** A session that has only proxies passes to the daemon's [replay for stopped clients](bug-stopped-client-is-evicted.md) (`daemon/proxy_origin.go`). It is saved at once with the names of the writer's
locks, and its record names the writer's process. A successor replays it and continues to poll those names. If the saved copy is missing, it evicts all sessions of that process first.
The saved file has two new optional fields. Adoption by the next mount was not built, since none may be started.

**Cost.** One write of the saved file for each poll that releases a lock. Without the copy, the replay takes up to twice `failure_timeout`.

**Limits.** The session stays the mount's while the writer's own process also holds a `flock` or record lock from it. A planned restart is then a shutdown, as for any such lock, and as in the
1 to 4 s for which the I/O locks stay. A crash of the daemon drops the proxies of a session that is still the mount's, and under `lease` fencing the writer continues.

**Tests.** `TestRenamedFileStaysLockedAcrossRestartsAfterCrashOfMount`, `TestLostProxyOfCrashedMountEvictsOnlyItsWriter`.

## Symbolic links

The rename of a directory also moved a link that a locked path traversed, and a link whose target left the mount could be replaced. In both cases the path then led to another holder's file.
A client now takes the link's lock on any Loftlock mount that its path crosses, and the same lock on each directory above the link. That costs one shared intention lock for each of those directories.
Earlier clients take neither, and get only the report. `TestChangesUnderPathLocks/TraversedLinks` runs Go and Python.
