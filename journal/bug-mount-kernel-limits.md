# The mount's wrong results that stay

Model-made tests and readings found these. Each has a subtest of `TestKernelLimit`, which is expected to fail. I read `fuse_direct_io`, `fuse_direct_IO` and
`fuse_sync_fs` for this file; the other functions are as cited in [mount-data.md](mount-data.md), [mount-names.md](mount-names.md) and [mount-permissions.md](mount-permissions.md).

| Subtest | Result | Why there is neither the right result nor a better error |
|---|---|---|
| `Syncfs` | `syncfs` succeeds without flushing a source other than NFS | `fuse_sync_fs` sends no request. [Two fixes were tried](bug-syncfs-flushes-nothing.md) |
| `LocalDirectReadIntoMapping` | An `O_DIRECT` read from another file system into cached pages of a shared mapping is lost if they are invalidated meanwhile. [Other pages give an error](bug-direct-read-into-mapping-is-lost.md) | `invalidate_inode_pages2_range` removes pinned pages. Neither the pin nor the transfer causes a request. A search of `/proc` for such reads would miss one that starts after it, and the kernel also invalidates by itself, as for each `mmap` |
| `IOUringReadWithoutEntry`, `IOUringNoAppendWithoutEntry` | The same for a direct read from the mount through io_uring whose [entry is gone](bug-io-uring-without-entry.md), or by a caller that may not be traced. `RWF_NOAPPEND` is ignored | The request does not name its buffer or flags. Failing every such read of a process with a writable mapping would break SQLite's WAL mode |
| `OffsetAfterAppend` | The file offset is wrong after an append beside another node's resize. The data is right | `fuse_direct_io` adds the reply's length to the old size, and no reply restarts a call. An error **is** possible, but each simultaneous append to a shared log would fail, and most programs would lose that record |
| `FaultBesideTruncation` | `SIGBUS` or `EIO` within the file | It is the error before any harm: `truncate_inode_partial_folio` would zero the new data |
| `PagesOfKilledNode` | A mapping shows old data after the mount and its daemon are killed together, or [in a frozen cgroup](bug-mount-pages-of-frozen-node.md) | A load needs no kernel, and neither process can send the notification. A fence that powers the node off ends it |
| `Futex` | A waiter on another node is not woken | The kernel tells the file system of neither the wait nor the wake-up |
| `ExchangeKeepsMounts` | `getcwd` and `..` are old during another node's rename, and mounts below can be detached | `getcwd` sends no request. `d_splice_alias` moves one directory and never exchanges two |
| `NoReplaceError` | `RENAME_NOREPLACE` fails with `EEXIST` instead of `ENOENT` | `do_renameat2` and `vfs_rename` decide after two lookups, without a request |
| `EarlyCachedWrite` | Before Linux 6.6, a read sees a write of its own node before that has the lock | A shared mapping needs the page cache there, and `fuse_perform_write` fills it first. The test has **never run**, since it skips on 7.3 |
| `ChmodThroughPathDescriptor` | A false `EPERM` through `O_PATH` after another node's `chown`; likewise a false denial by an NFS 4 ACL | It is an error before any harm. `setattr_prepare` sends no request, and the mount does not know that the file is open |
| `Inotify`, `DescriptorPath` | They miss other nodes' changes | No notification creates such an event or moves a file's entry, and neither call sends a request that could fail |

`PagesAfterManyDirtyOnes` and the subtests of `TestUntraceableCallerLimit` show what remains after the other fixes. In `LockFromEnd`, the request has only absolute offsets, and equals that of a lock at `SEEK_SET`.
An error would have to fail each lock of such a caller during any resize.

**An attempt at `TestUntraceableCallerLimit/OldMode`, and at `TestOwnChangeOvertakesReply` on a user's mount.** Both need a descriptor on the mount without a lookup, which could wait for a lock. The mount tried `openat2` with
`RESOLVE_CACHED`. `OldMode` still failed, and a directory had 9 old results in 33,166 calls, against 9 in 36,015. A separate call showed `EAGAIN` for that directory. It was not kept.

**Attempts at `FaultBesideTruncation`.** Sparing reads once the kernel's stack shows the refresh past its zeroing changed nothing. Real-time priority for the refresh did:
in 1,000 rounds of the random test's `copies` on overloaded cores, the failed reads fell from 19 to 4, and the rounds with `EIO` from 6 to 1. It was [replaced by nice -20](bug-refresh-stalls-processor.md).
A [further lock](bug-read-fails-beside-truncation.md) then fixed all but the case that the test now shows.

**An old load after a write** (mount-data.md, "Mappings") comes from the TLB. At a load average near 350, 20,000 rounds of `MappingAndSystemCalls` showed it three times,
each with a correct `pread`. In a further case `/proc/self/pagemap` showed no page table entry, a second load still gave the old bytes, and a flush of the process's TLB gave the new ones.

From reading, a `stat` that sees a new modification time unmaps the file's pages before it locks them, and flushes the TLB afterwards. If it is preempted in between, the mount's invalidation
finds the page unmapped, and drops it without a flush. No notification forces one. A write could wait for each thread that has had attributes, but that takes up to 30 ms
beside a process that keeps calling `stat`, so it was not built.

The strict test and the model test now flush their own TLB before a load, which changes neither the page tables nor the page cache. `LoadBesideUnmapping` is the same test without that flush.
An earlier form of it, with a mapping of 32 MiB beside `mmap`, never showed the old load.

**Further options.** None of these was built, and none is a proof that no fix exists.

| Bug | Option | Why not |
|---|---|---|
| `OffsetAfterAppend` | `lseek` through `pidfd_getfd` | `ksys_write` stores the offset after the reply, so the correction would race with the program's next call |
| `LocalDirectReadIntoMapping`, `EarlyCachedWrite` | Refuse shared mappings of writable files | It is the only error before any harm, and ends SQLite's WAL mode and LMDB |
| `NoReplaceError` | Hide the new name from each `RENAME_NOREPLACE` | Each lookup would read `/proc`, and a cached entry sends none |
| `ExchangeKeepsMounts` | Refuse `RENAME_EXCHANGE` of directories | A mount cannot see the mounts of all namespaces, so it would have to refuse each exchange that another node watches |
| `ExchangeKeepsMounts` | Move one directory to a temporary name first, by a lookup of the mount's own | It would keep the mounts, but `getcwd` would return a path that never existed |
| `PagesAfterManyDirtyOnes` | Answer each writeback at once and keep its data | The invalidation stops at each dirty page until then. The mount would need as much memory as the kernel has dirty pages |
| `ChmodThroughPathDescriptor` | Subscribe for each inode that the kernel knows, as for directories | One permanent lock for each cached file, against an error that harms nothing and ends with the next `stat` |

Without `markFailedPageReads`, `TestSurvivedFault` of test/mountmodel failed in one of eight full runs: a read got `EIO` 115 ms after it had met another node's truncation. That is
`FaultBesideTruncation`, which is open, so the model again reports it as a known issue, in at most one round of a workload. The allowance must go when that bug is fixed.
