# io_uring lost data if its submission entry was gone

**Found by** the tests of what remained after [an earlier fix](bug-io-uring-loses-data.md).

**Symptom.** A read into a shared mapping was lost beside another node's `stat`, and `RWF_NOAPPEND` appended.

**Cause.** Without the entry, the mount knows neither the buffer nor the flags.

**Fix.** It now uses what the kernel's other requests show.

- The pages of a buffer are dirty, so an invalidation that detaches one writes it back. A read without an entry gets `EFAULT` if that has happened to a file that its process maps,
  since 1 s before the request, or if that file's lock is being revoked. Otherwise the lock stays pinned until the reply. SQLite's WAL index, which is never a buffer, does not count.
- An append starts at a size that the kernel has had since the node's last write. A request with `O_APPEND` and a lower offset has `RWF_NOAPPEND`, and gets `EOPNOTSUPP`. That also covers a caller that may not be traced.

**Cost.** A read without an entry can fail although its buffer is elsewhere, if its process stores to a mapping whose file is also written or used by another node. Before Linux 6.10 no read has an entry.

**Later.** Two writes still had the wrong effect in silence. Each request equals a correct one, so both now fail with `EAGAIN`, and the correct one must be repeated.

| Request | Wrong reading | Correct call that now fails too |
|---|---|---|
| At an outdated size, over zeros, without a positional entry | `RWF_APPEND` replaced another node's zeros | The first write of a node that fills its own part of a file, while another node extends it. It also affects untraceable callers |
| With `O_APPEND`, off the end, without an entry | `RWF_NOAPPEND` appended | An append through io_uring whose entry is gone, beside another node's |

**What remains.** `RWF_NOAPPEND` of an untraceable caller (`TestUntraceableCallerLimit/NoAppend`): refusing that request would fail every shared log on a user's mount.
Without [passthrough](mount-passthrough.md), `TestKernelLimit/IOUringReadWithoutEntry`: the kernel's own invalidation, as for an `mmap`, looks like an `msync`. A mapping on another mount is not covered either.

**Tests.** `TestIOUringReadIntoMapping/io_uring_erased_read`, and `IOUringNoAppendAfterOwnWrite`, `IOUringAppendWithoutEntry` and `IOUringNoAppendWithoutEntry` of `TestWriteBesideAppend`, fail without the fix.
