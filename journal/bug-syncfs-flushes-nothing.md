# `syncfs` succeeded without flushing the source

**Found by** a model-made test that copied an ext4 source's disk image after `sync -f`.

**Symptom.** The copy had 0 of 20 files.

**Cause.** `fuse_sync_fs` returns 0 without a request, except for virtiofs and `fuseblk`.

| Attempt | Result | Chosen |
|---|---|---|
| `fuseblk` on a loop device, with a minimal server | Linux 7.3 sends `FUSE_SYNCFS`. But the mount table then has the type `fuseblk.loftlock` and the source `/dev/loop0`. Released clients recognize a mount only by `fuse.loftlock`, so their path locks would no longer exclude other nodes. It also needs root | No |
| Flush each change before its reply (d9a043f, a79384e) | 20 of 20 files, but stores through a mapping were not covered, and it [hid disk errors from `fsync`](bug-flush-hides-disk-error.md) | Undone |

The flush also raised the median write of 4 KiB from 121 and 144 µs to 506 and 512 µs, and a creation from 0.7 and 0.8 ms to 1.2 and 2.1 ms, in two runs on a virtual disk.
On a loaded disk, a model-made review measured 15 times as long for such writes, and 12 times for `cp -a` of symbolic links.

Refusing the clients of 23c630f does not free `fuseblk`: those of da295f6 are still accepted, and also recognize only `fuse.loftlock`. The mount itself was built with it, once:

| Type | Dirty pages of the source after `syncfs` | da295f6's `run` on a file that another node has locked with `flock` |
|---|---|---|
| `fuse.loftlock` | 1 of 1 | Times out |
| `fuseblk.loftlock` | 0 of 1 | Runs its command: two holders |

So `fuseblk` must wait until those clients can be refused. It then needs a loop device, and the new type in pathlock, the Python package and the mount helper.

**Fix.** The mount answers `FUSE_SYNCFS` with `syncfs` of the source, which that experiment exercised, and negotiates `FUSE_HAS_SYNCFS`, which keeps the type. Linux 7.3 does not offer the flag, so
only a scripted `INIT` has tested the negotiation. With it, `sync` waits for a frozen mount, as for an NFS server.

**Open** on older kernels and on a user's mount: use `fsync`. **Tests.** `TestSyncfsIsNegotiatedAndReachesSource`, `TestKernelLimit/Syncfs`.
