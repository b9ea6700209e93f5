# A mount across a restart of its daemon

## Problem

Clients kept their locks across a restart, but a mount exited, and its open files failed. The successor then took that exit as
proof that the mount's locks were unused. A test showed the result: another node got the `flock` of a running holder, without a fence.

## Design

Each session of the mount is a resuming client. The first to reconnect opens a new link, and sends the source and the FUSE
device before any session. So a daemon that adopts an I/O lock can already follow the kernel's caches and the changes in progress.

The holders of advisory locks can be sent only after the replay, which assigns the handles. That leaves three periods in which the
mount can die while no daemon knows who uses its locks:

| The mount exits | What the new daemon does |
|---|---|
| Before the daemon joins | It offers no succession, and delays the proof that its clients are gone by twice `failure_timeout` |
| Before the end of its replay | It requests its own fence |
| Before it has sent its holders | It keeps those locks and requests its own fence |

The registry marks a mount's sessions with one bit of the token, so its format is unchanged.

## Rejected options

- **A registry record without a process for each mount,** as for a hung change. Only a reboot would then prove that the clients are
  gone, even after a mount has stopped cleanly at the end of its lease. A node with a broken fence device could not rejoin.
- **Storing the holders in a file.** The successor could keep their locks without a fence, but it would have to replay them itself.
  With both processes dead, the FUSE connection is also aborted, so nothing could drop the mapped pages.
- **Redialing whenever a session ends.** A running daemon would get two links to one mount, and take the close of the first as its
  death. The mount replaces only a link that the daemon has closed.

## Try-locks

A try-lock fails with `ENOLCK` after 2 s, which a restart can exceed. That timeout now runs from the end of the restart, or ends with the lease.

A `close` of a locked file also waits, and `exec` closes inherited files. So the tests hold their locks in other processes than
the one that starts the daemon.

A mount that exits before its replay is now [evicted](bug-mount-killed-during-restart.md) where that is safe, and [a later exit](bug-mount-killed-during-replay.md) needs no fence either.
