# Changes of names across nodes

Six threads on three mounts raced on one name. In a0055ae a rename then succeeded up to three times, `ESTALE` reached the caller, and more
than a tenth of the races took 1 s. Each FUSE request was atomic under the locks. The faults lay between the requests of one system call.
Function names are those of Linux 6.12, whose source I read. The tests ran on 7.3, and on 6.1 for NFS.

| What the kernel does | Consequence |
|---|---|
| `do_renameat2` looks up both names, and `vfs_rename` returns 0 if they give one inode | Another node's rename between the lookups is a second success, without a request |
| `fuse_reverse_inval_entry` takes the directory's lock, which an unlink holds during its request | Two nodes, or one node and its own revocation, wait until the entry expires |
| `d_invalidate` detaches every mount below the entry | A rename that later fails has already done harm |
| `__d_unalias` only tries the rename mutex to move a directory | A rename that looks up a moved directory always gets `ESTALE`, since it holds that mutex |
| `do_filp_open` and `retry_estale` repeat a call once | A second `ESTALE` reaches the program |
| `getcwd` reads the dentries and sends no request | A directory keeps its old path |

## The wait

| Option | Result | Chosen |
|---|---|---|
| Cache no entries | A repeated `stat` took 196 times as long as on bindfs (mount.md) | No |
| Short timeouts, and no notification | Not built for files: `ls -l` would send a lookup for each. The timeout starts when the caller processes the reply, so each wait also needs the 50 ms margin | For directories before 6.2 |
| `FUSE_NOTIFY_INC_EPOCH`, which takes no lock | Not built: it fails the revalidation of every entry, and so detaches all mounts | No |
| Answer `ESTALE` when a notification is blocked, and take the name locks during the next path walk | Below | Yes |

`go test ./internal/lockfs -v -run TestNamespace/SingleSuccess -namespace-rounds 30`, with a load average near 120 on 32 cores:

| | Races | Median | p90 | Maximum |
|---|---|---|---|---|
| a0055ae | 286 | 5.6 ms | 1,054 ms | 1,070 ms |
| With restarts | 330 | 5.7 ms | 24 ms | 119 ms |

The first version still waited in 2 of 1,012 races. I had assumed that holding the name lock in EX meant that no entry was cached, but
a conversion keeps the node's own. A later version deadlocked once in 379 random programs: the stacks fit a restart that claims both a
forgotten node and its successor for one inode, which `pinLocks` now refuses. Restarts also broke overlayfs above the mount, which
does not repeat a change, so they now depend on the system call.

## The second success

`ESTALE` from the second lookup does not suffice, since `fuse_dentry_revalidate` swallows it. A new node for each moved file would split
the POSIX locks of an open one. So a lookup within a rename gets an **alias**: another ID of the same node, with nothing cached. The kernel
then sends the request, and the source decides. Aliases also avoid `__d_unalias`. They are given only until the directory's kernel lock has been
free once after the move, and `/proc/TID/syscall` says whether the caller renames. Two faults came with them: a directory that was created
below an alias stayed there, and a rename onto a hard link moved a cached entry that the mount did not record.

## Moved directories

`FUSE_EXPIRE_ONLY` keeps mounts, but a lookup's reply in transit renews the entry, so the notification first waits for the receivers.
Only a lookup of the new name moves a directory. Each mount therefore makes that lookup itself before the rename returns. An NFS client
cannot say where a directory has gone, so the path travels in value blocks. Polling the processes' working directories was not built, since
it would be right only eventually.

That wait widened an older window, which the random programs found: the renaming node's kernel uses its old entry until the reply, while other
nodes already see the new one. No notification can pass the rename's own lock. But a path walk checks each directory's permission first, so
the mount invalidates those attributes and delays their next request (`ownchange.go`).

## Open files on NFS

| Option | Problem | Chosen |
|---|---|---|
| Wait for the `open` lock | A publication would wait for every reader | No |
| Keep a descriptor, so that the client renames to `.nfsXXXX` | `rm -r` fails, and the file ends with the remover's mount | No |
| A hidden name, which `rmdir` moves to the parent | One try-lock for each removal. A queued request would block later opens, so deletion polls | Yes |

The race test then failed on NFS 4.0 alone. I suspected delegations, because its three mounts shared one client, but separate clients failed too.
Linux has no `name_to_handle_at` for 4.0 (`nfs_fill_super`), so a reused inode number was taken for the removed file. Such a lookup now asks the server.

## Cost

The ratio to bindfs in two alternating runs of the method in interface-costs.md, with `-benchtime 15x`, on e9f272e and its parent. The load
average was 55 to 125, so small differences mean nothing, and I know no cause for the gain of `ls -l`. A directory now costs one more lock, and its removal one more round trip.

| Program | Before | After |
|---|---|---|
| `stat` | 1.13, 1.01 | 0.96, 0.94 |
| `ls -l` | 1.57, 1.60 | 1.22, 1.20 |
| Python imports | 1.02, 1.01 | 1.03, 0.92 |
| `git status` | 1.44, 1.59 | 1.58, 1.46 |
| `tar` and `rm` | 2.30, 2.56 | 3.30, 3.13 |

## What Linux forces

- **`flock` on a directory.** `fuse_dir_operations` has no `flock`, so the system call goes to `locks_lock_file_wait` and sends no request.
  Only refusing every `opendir` would prevent it.
- **`getcwd` and mounts during a rename or removal.** The source and the kernel's tree cannot change at the same instant. `getcwd` and `follow_dotdot` send no request.
  A lookup of the old name must fail, upon which `lookup_fast` and `lookup_dcache` call `d_invalidate`. Delaying it is no remedy, since its caller
  may hold the directory's lock, which the move needs. `d_splice_alias` moves one directory and never exchanges two.
- **Two nodes that move entries at once.** Each holds its rename mutex until its request is answered, so neither can follow the other first.
- **`RENAME_NOREPLACE`.** `do_renameat2` returns `EEXIST` for a positive second lookup, and a lookup request does not say that it belongs to a rename.
  An open cannot use an alias, so a caller of unknown type gets none for a file with several links, whose names alternate without any rename.
- **inotify.** `fuse_notify` has no message for a creation, a write or a rename.

## The second ESTALE

`TestNamespace/RandomChanges` sometimes got `ESTALE` from `rename` or `rmdir` on a loaded machine, and the model from `chdir`. I expected a fault
in the count of restarts. But `__d_unalias` makes its `ESTALE` after a successful reply, so the mount cannot count it. The mount guessed from
recent requests whether the try-locks would fail. It also waited only for the new parent's lock, so a reply in transit could move the directory back.

| Option | Result |
|---|---|
| Cache no entries of directories | Not built: an expired entry is still the one that `d_splice_alias` must move |
| Always give a directory's alias | Not built: each lookup would detach mounts and break `getcwd` |
| Record the kernel's entry, give the ID only there, and let only the mount's own lookup move it, after the old parent's lock | Chosen. It replaced the guess |

`chdir` must not end in an alias, and has only four attempts. It gets a symbolic link to the same name, which the kernel reads without a
lock and follows up to 40 times. `opendir` is restarted once.

| | Before | After |
|---|---|---|
| `TestNamespace/MovingDirectories` | 2 of 4 runs of 1,920 calls fail | None of 8 runs of 9,600 |
| The model's `working-directory`, seeds 1 to 800 | 3 violations | None |

The first version did not record the entry from `mkdir`. Each new directory then got an alias, which broke overlayfs.

On NFS the new test found another cause. A restarted rename checks the permissions of a directory that another node has just removed, and the
server's `ESTALE` was the second. That check now passes, and the request decides.

**The spurious `EACCES`.** A rename walks to its parent twice, and got two aliases. `vfs_rename` then sees a move between directories, and
requires the permission to write to the moved one. The mount now grants that in the kernel's check, which the source repeats.
