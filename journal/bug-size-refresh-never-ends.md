# A file hung on all nodes, and its mount kept starting threads

**Found by** the model-made random test of the mount, once in about 380 rounds with faults.

**Symptom.** A read held the write lock for good. Its mount had 4,357 threads in `statx` after 90 s.

**Cause.** An extending write had its reply, and waited for the page of a later read. That read's handler called `stat` on its own mount to set the size, and each
call blocked on the same page without setting it. A probe with a minimal FUSE server showed that Linux 7.3 lets no reply raise the size between an extending write's reply and its end.
That another node's truncation had left a size between the kernel's and the write's end is inferred from the stacks.

**Fix.** A size that is too small is raised by a notification. Blocked refreshes are bounded. A revocation also waits until the kernel has applied the last write's reply, whatever its length.

**Cost.** Writes of less than 256 bytes now read `/proc` too.

**Test.** `TestReadBlocksExtendingWriteAfterTruncation`, which changes the source to force that order, which the revocation now prevents. The read then gets `SIGBUS`, and nothing hangs.
