# An `open` beside an enforced lock got the replaced file, or escaped the lock

**Found by** model-made tests.

**Symptom.** A holder of `--enforce FILE` saved through a temporary file, and appends of other nodes succeeded and were lost: 48 of 23,139 beside 150 saves. So was the append of a thread whose
previous wait had ended in `ENOENT`. A file whose second link had just been removed, or that was bind-mounted and then renamed, passed an enforced lock.
If the holder of a tree replaced a subdirectory, such a thread's append went to the old version, and a call that had waited for a missing name got `ENOENT`.

**Cause.** The kernel finds a node without any access lock, and the request has only that node. The mount repeated the walk only after a wait, and only if it believed the call's one restart to be unused.
It took the locks of the node's last known name, which could be gone. Linux resolves a retry link in the directory that the walk had reached before the wait.

**Fix.** Each request for a file passes one check under its access locks (walkedname.go). The name stands if those locks are older than the thread's lookup, or if the file's name lock covers it.
Otherwise the mount asks the source, and answers `ESTALE` if the name has changed. The repeated walk runs under the same locks. An `open` that may have used its restart takes them in its lookup, and waits in a retry link.
A file that no known name leads to takes the guard of its inode.
After a wait in a retry link or in `OPEN`, the mount also asks the source for the name of each directory above the file. If one has changed, `ESTALE` repeats the whole walk.

**What failed.** The first version also restarted the truncation that follows an `open` with `O_TRUNC`, which gave `ESTALE`. The second requested the locks again for the repeated request. If the first had
borrowed them from another descriptor of the process, it then waited for an enforced lock that waited for it, until a timeout of 1 s. The request now takes over the retained locks.
The third took a missing name for the end of a restarted call. Linux asks twice, and the name can return in between, so `opendir` got a second `ESTALE`. The fourth checked only the last component after a wait.
The stress test also showed that borrowed descriptors lent again, so that one process with overlapping opens delayed each save. Without that and the timeout, a save took about 0.12 s instead of 1.4 s on a loaded machine.

**Cost.** One lookup in the source for an `open` that uses no lookup and no cached entry, or whose access locks are newer than its lookup. An `open` with `O_NOFOLLOW`, or by an untraceable caller, fails with `ESTALE` if two
enforced locks in succession replace its file. So can any `open` that has used its restart before a wait in which its directory is replaced. Such a wait ends with one lookup in the source for each directory.
If the repeated call has no final request, as for `stat`, the next enforced lock waits up to 1 s for it.

**Open.** Only a wait starts the check of the directories, so it misses a walk that stalls between two components for the whole of a replacement. It does not cover a symbolic link that a waiting `stat` has already followed.
On the holder's own node, a call can still get `ENOENT` if the holder removes the directory before it moves the new one in: 21 calls beside 115 such replacements and 4,263 appends, and none on the two other nodes.
Linux probably finds the directory removed during the walk, and then sends no lookup. If the holder renamed the old directory first, no call failed beside 109 replacements and 4,076 appends. Neither run lost an append.

**Tests.** `TestEnforcementBesideNameChanges`: `AppendsBesideSaves`, `WaitAfterFailedWait`, `AppendInReplacedDirectory`, `MissingNameInReplacedDirectory`, `RemovedSecondLink`, `OpenWithoutName`.
