# The search for hard links took an unreadable path for another file

**Found by** a model-made test of the clients in this round.

**Symptom.** A file was created under a lock in a private directory and linked into a public one. Another user got EX on the link.

**Cause.** `lstat` of the locked path failed with `EACCES`, which counted as "not a link". So did a path that none of the caller's mounts shows.

**Fix.** A locked path that cannot be examined counts as a link, so the caller also takes its name.

**Cost.** A lock on a file with several links waits for unrelated locks of that file system whose paths its caller cannot examine.

**Tests.** `testLinkToInaccessiblePath` and `testLinkToHiddenPath` in pathlock, and Python's `test_caller_with_other_mounts_conflicts`.
