# Staying resident and scheduled, and stopping last

**Problem.** On cgroup v1 the unit's `MemorySwapMax` does nothing, and the daemon was swapped out. A boot without a quorum
never finished. A job that needed 20 s to exit got its machine fenced during a reboot.

## Memory

corosync calls `mlockall(MCL_CURRENT | MCL_FUTURE)`. Here that would make the arena's whole cap resident, so the daemon adds
`MCL_ONFAULT` and loads only its code. `MADV_DONTNEED` fails on locked pages, and the arena ignored that error, so freed memory
would have stayed. It now uses `MADV_DONTNEED_LOCKED`, or unlocks the range first on kernels before 5.18.

Resident MiB of 96 idle daemons, 20 s after `loftlock cluster up --nodes 96 --set lock_memory=...` was ready, one run each:

| Build | Unlocked: median, highest | Locked: median, highest |
|---|---|---|
| Without cgo | 18.8, 23.0 | 19.2, 22.9 |
| Static with cgo, as packaged, some commits later | 21.7, 25.0 | 21.6, 26.2 |

## Scheduling

One daemon shared a core with 200 busy processes, and a Python client elsewhere locked and released for 20 s. The machine
had other load, so the tails are noisy.

| Policy | Median | p99 | Longest |
|---|---|---|---|
| Normal | 67 ms | 162 ms | 702 ms |
| Nice −20 | 8 ms | 47 ms | 69 ms |
| `SCHED_RR`, as corosync | 2 ms | 24 ms | 106 ms |

Nice −20 is chosen: both are far below the 6 s timeout. Unlike corosync, the daemon's load is set by its clients, and at a
real-time priority one busy client could take whole cores from the kernel threads that the daemon itself needs.

## Shutdown

| Option | Result |
|---|---|
| A longer `drain_timeout` | A draining node refuses new locks, which a job needs to write its checkpoint |
| `Before=` on other units | Nothing orders a unit that needs the network before all ordinary services |
| A unit that stops before the daemon, and waits until no other stop job runs | Chosen. Jobs need no dependency |

A mount from fstab runs as a transient service, because a process left in the `.mount` unit would not be restarted after the
daemon's restart or late join. The first version could not mount again after `umount`: systemd kept the old service loaded.
The second did not mount again after a restart of the daemon, because a drained mount exits with status 0, as after `umount`.

In `test/guest/systemd.sh`, a 768 MiB guest swapped out 650,000 pages beside 100 busy processes. The daemon had 23 MiB resident
and nothing in swap, and was not suspended.

## The executable's pages

The executable grew until its pages were 21 to 23.5 of the 32 MiB that a daemon may have beside its cap. A third of its code belongs to other commands, and Linux maps a whole folio of the page cache for one
fault, so nearly all of its 11 MB of read-only data were resident. Resident MiB of a loaded daemon among three, one run each:

| After the start | Resident |
|---|---|
| Nothing | 28.2 |
| Unmap the read-only data before `mlockall` instead | No gain: the rest of the start maps it again |
| Unmap it | 26.8 |
| And split it into mappings of 64, 32 or 16 KiB, which bound each fault | 26.2; 24.9; 24.3 |
| With 32 KiB, also unmap the code of the other commands | 23.2 |

The cost is about 400 more mappings. A recovery can also have more page faults on read-only data, which was never loaded on purpose, and which come from the disk if the machine has evicted it.
