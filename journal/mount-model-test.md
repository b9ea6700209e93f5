# Testing the mount against a model

## The problem

The mount lost data in two releases, each time in a case that no test named. Its tests were examples, written with the code.
`test/mountmodel` was written by a language model from the system calls' semantics and the user documentation, apart from the fixes.

## Options

| Option | Result |
|---|---|
| Run each call on the mount and on a local directory, and compare | Not built: it works only for one call at a time, and most faults below are races |
| Porcupine | Not used. It gives an operation one linearization point, and Linux does not: a path has one for each component, and ext4 reads without the inode lock. A call would need a fixed number of padded sub-operations |
| A search over the calls' atomic steps | Chosen. It is 200 lines, and branches only on steps that change state |
| Hang a source by stopping bindfs | Not used: bindfs works by path, so its own results differ from a local file system's |
| Hang it with a seccomp listener | Chosen. The source stays ext4 or NFS. It holds a call before the source, so it cannot deliver one late |
| NFS on three guests | Not used: their clocks differ by more than a call takes. One guest has three clients with their own host names and server addresses |

## Is the model right?

- It accepts Linux: 1,200 seeds of 14 workloads on both ext4 and tmpfs, 3.9 million calls of which 419,000 overlapped another, gave no violation.
  `large-writes` ran for 100 seeds on ext4.
- It rejects each of about 3,800 histories with one changed result, and nine concurrent ones that differ from a possible one in one call.
- It rejects a0055ae in 11 of 15 workloads within 40 seeds.
- It is stricter than NFS. One plain NFS 4.2 client fails 7 of 160 rounds.

## What it found

Besides the known faults, a0055ae had these:

| Fault | Workload |
|---|---|
| A cached read or page fault and a truncation on one node deadlock for good | `data`, `copies`, `mapped-loads`, within 15 seeds |
| A size refresh writes a dirty page, and deadlocks all nodes | `mapped-stores`, seed 1 |
| A file's former owner can still `chmod` it after another node's `chown` | `permissions`, 5 of 400 seeds |
| `fstat` gives an old size | `data`, 1 of 40 |
| `rename` gives `ESTALE` without any race, after another node has moved a directory | `permissions`, seed 28 |

The first fixes had new faults, which their own tests did not show: a deadlock at the first seed on Linux 6.1, two more at 1 of 379 and 1 of 697
seeds, `rm -r` failing with `ENOTEMPTY` on NFS 3, and `link` reviving a removed file there. Later runs also showed a rename that
succeeded after its permission had been removed, and a blocking lock that periodic signals restarted without end.
So the default of a few seeds guards only against frequent faults. After a change to the mount, run 500 seeds and the guest.

At c8b375c, 400 new seeds of each workload gave 2 violations in 6,000 rounds. These faults were then open:

| Fault | Seen |
|---|---|
| A mapped load gives 0 for a byte that the same process has just read as written, after another node's truncation and write. The page had a store | `mapped-stores`, seed 7309 |
| `rename` gives `EACCES` after two nodes have exchanged its parent | `permissions`, seed 7291 |
| A blocking lock never completes if signals arrive faster than its round trip | `TestSignals/critical-sections`, in each run in the guest |
| `getcwd` fails or `..` is old after another node has moved a directory, or `chdir` gives `ESTALE` during the move | `working-directory`, 5 of 1,500 seeds on slightly earlier commits |

At d14ff8a, 150 further seeds of each
gave one `EIO` from `copy_file_range` (`copies`) and one `EPERM` from `fchmod` (`permissions`).

The mapped load is treated in mount-data.md. A signal now cancels a lock request only after 50 ms: with a signal every 100 µs,
99 or 100 of 100 `flock` calls on free locks had failed. The guest has not run since. mount-names.md and mount-permissions.md treat the other faults.

## Wrong guesses

- Mounts that were killed during a hang seemed unable to exit. The test was at fault: the watchdog inherited the seccomp filter, and its `sleep` hung in the dynamic loader.
- I expected a fence when only reads and writes hang. The daemon deliberately waits then, since a server's grace period looks the same. The test now hangs `fstatfs` too.
- Allowing a lock at `SEEK_END` any earlier size made 700 rounds take over 8 minutes. Concurrent rounds now use `SEEK_END` only in queries.

## What the model was made to allow

Each of these was first a failure of the test.

- `exemptions_test.go`: an old size in an append's offset or a `SEEK_END` lock, `getcwd` during another node's rename or `rmdir`, and
  an early view of a node's own write before Linux 6.6. `..` is treated like `getcwd`. The other call must have the same file, or
  an ancestor of the directory. An append's old size excuses its node only until that reads the size while no call changes it.
  A move that overlaps another node's rename or removal may be followed 250 ms late. In 1 of 1,100 rounds `getcwd` was old 3 ms after two such renames.
- On NFS: `.nfsXXXX` names, `ESTALE` for a removed directory or, on version 3, a removed open file, `EACCES` on an open file after a
  `chmod`, and timestamps that change after a removal.

## xfstests

The generic group at 51346b3c, on one node with an ext4 source and Linux 7.3, each test in its own namespaces. Four tests that change
sysctls or take CPUs offline are left out. Of the other 811, 586 do not run on the mount. The machine was heavily loaded.

| 225 tests | Pass | Fail | Timeout | Not run |
|---|---|---|---|---|
| a0055ae, limit 100 s | 191 | 20 | 14 | 0 |
| 22b5526, limit 240 s | 205 | 15 | 5 | 0 |
| bindfs, limit 100 s | 151 | 30 | 9 | 35 |

a0055ae kept set-ID bits after a write, `fallocate` or `setfacl` (355, 375, 683 to 685) and lost writes beside a mapping (344). Those pass now.

| Failures of 22b5526 | Cause, from the tests' output | bindfs |
|---|---|---|
| 003, 120 | The mount has no atime options | Not run; fails |
| 184, 306, 434, 564, 633 | It is `nodev` and `nosuid` | Fails |
| 477, 777 | A file handle does not survive a remount | Fails |
| 020, 486 | The test's attributes exceed ext4's limit | Fails; passes |
| 394, 504, 732 | The test setup: a hard `ulimit`, a PID namespace, a lockspace for each mountpoint | Fails; fails; passes |
| 631 | A regression: overlayfs on the mount does not restart a call after `ESTALE`. It passes at d14ff8a | Fails |

074, 521, 522, 551 and 707 time out, as on bindfs.
