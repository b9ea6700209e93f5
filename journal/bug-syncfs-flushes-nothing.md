# `syncfs` succeeded without flushing the source

**Found by** a model-made test that copied an ext4 source's disk image after `sync -f`.

**Symptom.** The copy had 0 of 20 files.

**Cause.** `fuse_sync_fs` returns 0 without a request, except for virtiofs and `fuseblk`.

| Attempt | Result | Chosen |
|---|---|---|
| `fuseblk` on a loop device, with a minimal server | Linux 7.3 sends `FUSE_SYNCFS`. But the mount table then has the type `fuseblk.loftlock` and the source `/dev/loop0`. Released clients recognize a mount only by `fuse.loftlock`, so their path locks would no longer exclude other nodes. It also needs root | No |
| Flush each change before its reply | 20 of 20 files | Yes |

**Fix.** On a source other than NFS, which already waits for its server, each change ends with an `fsync` of its file or directories, under its locks.

**Cost.** A prototype on a virtual disk, in two runs on a loaded machine: the median write of 4 KiB took 506 and 512 µs instead of 121 and 144 µs, and a creation 1.2 and 2.1 ms instead of 0.7 and 0.8 ms. A slower disk costs more.

**What remains.** Stores through a mapping need `msync` or `fsync`. An invalidation writes one page at a time, so a flush of each would multiply the time for a mount's dirty pages,
which must be written within the lease if its daemon exits. Only `fsync` [reports a failed flush](bug-flush-hides-disk-error.md).

**Tests.** `TestSyncfs`, which cannot see the flush of a directory; `TestKernelLimit/SyncfsAfterStore` for what remains.
