# Starting a mount

## Replacing a stale mount

A new mount detached the stale one first, and only then found that no daemon ran. Jobs then wrote to the local disk.

| Option | Result |
|---|---|
| Detach just before mounting | Leaves a gap for a program that retries in a loop |
| Mount on top | No gap, but after the next crash `umount` is needed twice. Kept for Linux before 6.5, with at most two layers |
| `MOVE_MOUNT_BENEATH`, then detach the stale mount | Chosen |

A source below its own mountpoint is opened by a thread with a private mount namespace. A user other than root has none of these
calls, and `fusermount3` fails on a stale mountpoint, so that user keeps the first option.

## x-systemd.automount

The helper waited until the mount served, and the mount's first lookup of the mountpoint waited for the helper. `autofs_d_manage`
(fs/autofs/root.c) blocks every lookup from outside systemd's process group, even that of mount(2), until the helper has exited.
The helper is in that group. It opens the mountpoint, and the mount uses the link to that descriptor in `/proc`, which makes no
lookup. The helper exits once the mount is in the table. Mounting in the helper would have needed a way to pass the device to a service.

## Memory

The documents allowed nothing for a mount. One process read small files on tmpfs once each, on a loaded machine.

| Case | Peak resident memory |
|---|---|
| Idle | 14 to 20 MB |
| 150,000 files, 65,536 of them cached; then 64 streams of 1 MiB requests | 360 MB; 399 MB |
| The same with `GOGC=25`, for 34% more CPU time. Not adopted | 236 MB; 269 MB |
| 60,000 files and the streams, through the shutdown | 766 MB |
| The same, revoking 1,024 files at a time | 497 MB |
| The same with `--max-cached-files 8192` | 132 MB |

The shutdown had started a goroutine for every lock at once. A heap profile showed no other waste: 730 bytes a file for the node,
710 for its cache entries, and the rest in small objects.
