# Barriers that depend on the kernel's version

The mount used the invalidation of the entry `/` to wait for the kernel's lock of an inode: for a directory before it settles a file,
and for a file to see an untraceable write that has read the size and sent no request yet. Linux 6.19 rewrote
`fuse_reverse_inval_entry` around `start_removing_noperm`, which a stable release of 7.1 reverted. In between, the notification returns before
the lock for a file or an invalid name. With a build in which it returns at once, `StalledAppend` overwrote another node's data.

No such kernel was run. The behavior is from the patch and the report on the kernel's mailing list.

| Use | Option | Result | Chosen |
|---|---|---|---|
| Directory | A valid name of 256 bytes | Every kernel takes the lock. The affected ones then send a lookup, which the mount fails before any lock | Yes |
| File | Compare version numbers | Distributions backport both the change and its revert | No |
| File | `removexattr` on the file as the barrier | It needs a descriptor, and a user's mount cannot find that of an untraceable process | No |
| File | Probe at the start, and without a barrier assume a write until the next one's request | One `EAGAIN`, which can be repeated, in place of lost data. Only for an untraceable caller on a user's mount on such a kernel | Yes |

The probe calls `removexattr` on the mount's root. While the mount delays its reply, that call holds the inode's lock, so the
notification must block. Until the probe has confirmed that, and after any failure of it, the mount assumes that it does not.

The other features that safety depends on are negotiated in `FUSE_INIT`. The exception is that a store notification raises the size before it
copies. No kernel is known to differ, and that is not probed.
