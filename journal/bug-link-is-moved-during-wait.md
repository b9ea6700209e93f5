# A waiter missed a hard link that was renamed during its wait

**Found by** a model-made review of the search for hard links.

**Symptom.** A job locks two paths, renames the file from the first to the second, and releases the first. A caller that has waited under another hard link is granted EX while the job still holds the second.

**Cause.** The search ran before the wait, and again only if the inode number or the link count had changed. A rename changes neither.

**Fix.** The Go and Python clients search again if the change time differs.

**Cost.** One more search for a lock on a file with several links that was written during the wait. A later caller with another link can then go first.

**Tests.** `testLinkIsMovedDuringWait` in pathlock and Python's `test_link_is_moved_to_locked_path_during_wait`. Both failed without the fix.
