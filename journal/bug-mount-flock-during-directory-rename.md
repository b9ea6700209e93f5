# flock was granted beside a path lock while the directory was renamed

**Found by** a model-made test of the clients.

**Symptom.** `run a/frame` had created its file, and `a` was renamed back and forth. Another node's `flock -n` succeeded in about 13% of its attempts.

**Cause.** Only the name `entry/INODE/NAME` of such a lock outlasts the rename. The mount checked it only if the file's whole last known path was still valid, and its search of all path locks omitted those names.

**Fix.** The mount checks the entry of the file's current path. Its search includes the entries of each directory that it knows. It still misses an entry in a directory that it has never looked up, if the file got there under the path lock by a second link or another machine's rename, and the directory was then renamed.

**Cost.** A third listing in each search.

**Tests.** `TestFlockBesidePathLocks/DuringDirectoryRename` and `/AfterDirectoryRename`. `TestFlockOfLinkInUnknownRenamedDirectory` is expected to fail.
