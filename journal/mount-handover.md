# Replacing a mount's process

## Problem

A mount survived a restart of its daemon, but not its own. Its exit ended the FUSE connection, so open files, working directories
and bind mounts failed for good, and a new release of the mount needed a drain.

## Options

| Option | Outcome |
|---|---|
| `exec` in the same process | Not built. The daemon would need no change, but a broken executable could not be undone, and `systemctl restart` waits for an exit |
| The daemon keeps the state between two processes | Not built. Nobody would serve revocations meanwhile, and an upgrade restarts the daemon in exactly that gap |
| The old process serves its remaining users, beside a new mount | Not built. A ten-hour job would keep the old release, which needs the mountpoint for its own lookups |
| A running mount passes everything to a new process | Chosen. A restart is two such handovers, through an interim process of the old executable |

## Design

The sockets to the daemon are passed too, so no lock is released or requested, and the masters see nothing. The daemon only rewrites
its registry. The successor rebuilds its tables with the ordinary lock calls, which its client answers from the inherited locks. So
`lockcache`, `RangeOwner` and the barriers have no code for a handover. Notifications that a lock has had are repeated.

Releasing the cached locks first would have made the state smaller. But a revocation waits for the rest of a split write, whose
successor takes the lock again, so a busy mount would never be empty.

Requests are parked before they begin, and the successor answers them on the same open device. A request in progress can wait for a parked
one through the kernel's locks, so the gate is opened again if the work does not end. A wait for an advisory lock is canceled and repeated,
and loses its queue position, which Linux does not promise either.

The commit point is the daemon's confirmation. Before it, any failure thaws the old process. If the daemon dies between its registry
write and that confirmation, the replay is refused and the node loses its locks, as after any other failed replay.

## systemd

The mount's unit was ordered after the daemon's. In a guest, one `systemctl restart` of both then lost the locks: the daemon stopped first,
its start waited for the mount's stop, and the handover waited for the daemon. The order now follows only from `loftlock-shutdown.service`.
In the next run, under emulation, the interim process did not connect within 10 s. The mount served for 180 s, until systemd stopped it.
It now waits 30 s, and repeats a failed restart.

## Signals

SIGTERM is documented to unmount, and scripts remove the mountpoint afterwards. So the unit restarts with SIGHUP. SIGTERM hands over only
if there is a bind mount on another path, which an unmount would leave broken. The first search for those read one mount table for each
namespace, and found an empty one: a process sees only the mounts below its root directory.
