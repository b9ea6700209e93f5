# `copy_file_range` discarded stores outside its range

**Found by** a model-made test of the mount, on one node.

**Symptom.** A store to the first bytes of a file was lost beside a copy to the rest of that page, and `msync` succeeded.

**Cause.** After the reply, `__fuse_copy_file_range` truncates whole pages. The mount refused the copy if the file was open read-write, but let a
file be opened so during one. Besides, the list of unanswered requests had a copy under its input, so no wait for the destination saw it.

**Fix.** A read-write `open` waits until the last copy's system call has returned, which advances the thread's `syscw`. If that counter is not
readable, the kernel copies by reads and writes. Accepting only aligned ranges was rejected: `cp` of most files would lose the server's copy.

**Cost.** One read of `/proc` for each copy. Such an `open` waits for up to 64 MiB of copying.

**Test.** `TestMappingBesideOtherIO/store_beside_copy`.
