# Two renames of one name both succeeded

**Found by** a model-made reading of the documented limits.

**Symptom.** Two nodes renamed a file with several links to the same new name, one through io_uring or from an untraceable caller. Both calls returned 0.

**Cause.** The kernel's two lookups gave one inode, for which a rename succeeds without a request. For an unknown call the mount prevented that only if the file had one link.

**Fix.** It also does so if the name of the thread's previous lookup no longer leads to the file.

**Cost.** One `statx` for such a pair of lookups.

**Test.** `TestUntraceableCaller/TwoRenames`.
