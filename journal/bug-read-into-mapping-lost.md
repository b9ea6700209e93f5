# A `read` into a shared mapping was lost

**Found by** a model-made test of the mount, without any fault.

**Symptom.** While another node ran `ls -l`, `read` into a mapping, `msync` and `fsync` succeeded, and parts of the file stayed zero.

**Cause.** `fuse_direct_io` pins the pages of the buffer before its request, and fills them with the reply. `invalidate_inode_pages2_range`
removes a page from its file even if it is pinned.

**Fix.**

| Option | Problem | Chosen |
|---|---|---|
| The revocation waits for such reads | The pages are pinned before the mount sees a request. The kernel also invalidates by itself, for each `mmap` and each new modification time | No |
| No direct reads | A descriptor that can append needs them | No |
| Find the buffer in `/proc`, and write the data to the mapped file before the reply | Needs the call's arguments | Yes |

A model-made review found the same loss for a mapping on another Loftlock mount. The reading mount now stores that data through `/proc/PID/mem`, and loads it again to check it.
[Two cases remain](bug-mount-kernel-limits.md).

**Cost.** While the machine has another Loftlock mount, or any file of the mount is open read-write and has had pages, each direct read also reads `syscall`, `fdinfo` and `pagemap` of its
caller. If its buffer is not anonymous memory, it reads `maps` too. A read into a mapping writes through to the source.

**Test.** `TestMappingBesideOtherIO/read_beside_stat`, `read_beside_mmap` and `read_from_other_mount`.
