# A lock at `SEEK_END` used an outdated size

**Found by** the model-made random test of the mount, which exempted it.

**Symptom.** During a resize, two nodes locked different ranges with the same arguments.

**Cause.** `flock64_to_posix_lock` uses the kernel's size, and the request has only absolute offsets.

**Fix.** If another node has used the file, the mount reads the call's `struct flock` from `/proc`, and resolves `SEEK_END` with the source's size. The random
test no longer exempts it. A 32-bit program, or a caller that may not be traced, keeps the kernel's range.

**Cost.** Two reads of `/proc` for each `fcntl` lock on such a file.

**Test.** `TestLockFromEndDuringResize`.
