# io_uring lost data if its submission entry was gone

**Found by** the tests of what remained after [an earlier fix](bug-io-uring-loses-data.md).

**Symptom.** A read into a shared mapping was lost beside another node's `stat`, and `RWF_NOAPPEND` appended.

**Cause.** Without the entry, the mount knows neither the buffer nor the flags.

**Fix.** It now uses what the kernel's other requests show.

- The pages of a buffer are dirty, so an invalidation that detaches one writes it back. A read without an entry gets `EFAULT` if that has happened to a file that its process maps,
  since 1 s before the request, or if that file's lock is being revoked. Otherwise the lock stays pinned until the reply. SQLite's WAL index, which is never a buffer, does not count.
- An append starts at a size that the kernel has had since the node's last write. A request with `O_APPEND` and a lower offset has `RWF_NOAPPEND`, and gets `EOPNOTSUPP`. That also covers a caller that may not be traced.

**Cost.** A read without an entry can fail although its buffer is elsewhere, if its process stores to a mapping whose file is also written or used by another node. Before Linux 6.10 no read has an entry.

**What remains.**

| Subtest of `TestKernelLimit` | Why |
|---|---|
| `IOUringReadWithoutEntry` | The kernel's own invalidation, as for an `mmap`, looks like an `msync`. A mapping on another mount is not covered either |
| `IOUringNoAppendWithoutEntry` | At the size before another node's write, the request equals that of an append that started before that write, which must succeed |
| `IOUringAppendWithoutEntry` | Over zeros, the request equals that of a node that fills its own block. Refusing it was tried and undone |

**Failing every ambiguous write** was built, and reverted. It ended both wrong appends, but on a mount without `CAP_SYS_PTRACE`, while two nodes filled disjoint blocks of one
file, `EAGAIN` failed 48 of 1,200 positional writes of node.js, 106 of 600 calls of `copy_file_range`, and 145 of 1,200 appends through io_uring. No program repeats such a write. Without
the change none failed, and no block was wrong. The commit is 4c399e83.

**Tests.** `TestIOUringReadIntoMapping/io_uring_erased_read` and `TestWriteBesideAppend/IOUringNoAppendAfterOwnWrite` fail without the fix.
