# Reporting a path that changes under its lock

## Problem

A rename or a new symbolic link can put one file under two exclusive locks. Both locks were valid before a system call that
no Loftlock process can refuse, so only detection remains. It must not fail the usual jobs: saving through a temporary file, and moving a finished file away.

## Options

| Option | Result |
|---|---|
| Report every change of the inode at the path | Not built. Each atomic save would fail, although the path's names still exclude every later caller |
| Try-lock the new names | Not built. It conflicts with the holder's own lock on its temporary file, and says nothing of the time before |
| Poll in `run`, and kill the command | Not built. A publisher's switch of a link would kill every render that reads through it, and every job would add lookups on the file server |
| **Compare the path in `Valid` and at the release** | Chosen |

A retargeted link is reported even without another holder, since one may have come and gone. The first version did so for every link, and
failed a publisher that switches `current` under its lock on `current`. So that one case fails the release only beside a holder of the new target. A rename is reported only beside a conflicting
holder, which must have been there before the rename. Both sides look: one for the inode that has arrived, and one for the path to which the kernel says
that its pinned file has moved. So the first to release finds the other.

A caller that arrives after the rename holds the new path while it waits for the inode, and one between two names holds it for a round trip.
The check removes the inode's waiters, and requires the same grant in two listings 100 ms apart.

The walk of `Valid` stops at a Loftlock mount, whose lookups wait while the daemon restarts. The release enters it, for at most 500 ms. The listings have 1 s in all.

## Cost

Python's `is_valid` of a path with four components on a local disk rises from 2.3 to 20 µs, on a loaded machine. A release makes the same walk,
in a cycle of acquisition and release that took 0.9 to 1.5 ms there. Opaque names are unaffected.

## On a mount

The mount sees each change before it happens, so there it prevents what the holder can only report.

| Option | Result |
|---|---|
| The change waits for the path locks | Not built. It deadlocks with the holder's own rename |
| The change try-locks the entries | Not built. Those locks would fail other callers' try-locks, and `flock` would take them for path locks |
| Lock each file that arrives at a locked path for the holder | Not built. The holder's release would report the mount as a second holder after each atomic save |
| **Query the holders; refuse two jobs, and lock for the holder only a file that leaves its path** | Chosen |

A rename pays four concurrent queries: its median rose from 0.8 to 2.1–2.4 ms on a machine with a load of 100, and that of a creation with a rename from 2.9 to 4.2–4.7 ms.
mount-speed.md has the real cause, and its fix.

The mount polls for the end of that holder, and also looks when a failed try-lock passes the file's close barrier. It gives the lock up to a waiter of the holder's own job.
The first version asked only for entry names, and missed a holder whose directory had been created under the lock.

A lock that was granted between the queries and the rename resolved its path from the kernel's cache, and became a second holder. If one name has a holder, the mount now try-locks the
other for the duration of the change. A try-lock that this fails would also fail after the rename. Doing so for every rename would fail the try-locks of unlocked files, so two locks that are both
granted in that time remained a known issue, until [every rename locked both names](bug-locks-pass-running-rename.md).

A `flock` checked its file's paths only before its request, unless that had to wait. A rename between the check and the grant then gave 12 overlaps with a path lock in 7,031 holds.
It now checks again after the grant, unless the first result is still cached.

## Still open

Outside a mount, a holder that locks a missing path, creates the file and renames it has no name for that inode, and sees a missing path before and after.
Creating the file at the grant would close that, but programs rely on the lock creating nothing.
