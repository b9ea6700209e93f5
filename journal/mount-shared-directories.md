# Several nodes in one directory

A lookup took the directory's `meta` lock in PR and a creation in EX, so with four nodes the lock moved twice for each file. A farm's tasks all publish into one output directory.

## The modes

| Option | Problem | Chosen |
|---|---|---|
| CW on the directory, and each name in EX | A name's lock cannot be cached, so each creation would wait for one more round trip. The source already decides `O_EXCL` atomically | No |
| CW for every change | The kernel cannot cache the attributes of a directory that others may change, so each path walk through it would send one or two more requests | No |
| CW for changes and for reads after a conflict | A reader that returns to PR recalls the other readers, which then take CW again | No |
| CW for changes and CR for reads, after a conflict and while the directory keeps changing | Below | Yes |

The directory's change time says whether it keeps changing, so a node that returns after a minute joins the others without a recall. A wrong clock only
leaves the directory in PR and EX. A node's first use still takes PR, and recalls the writers once. Asking by a try-lock instead would have made the usual
case slower, in which one node reads what another has just written.

The modes conflict with the PR and EX of da295f6, so its mounts and clients are excluded as before.

## What the exclusive lock had covered

| Race | Rule |
|---|---|
| A name leads to another file by the time its file is locked | The name is resolved again under the file's locks |
| The missing source of an unlink or rename is created | The call fails with `ENOENT` without asking the source |
| The missing target of a rename is created | `RENAME_NOREPLACE`. If the target exists, or the source lacks the flag, the rename is repeated under EX |
| A new file is replaced before its node is found | The node comes from the descriptor. `mknod`, `symlink` and `link` have none, and keep EX |
| A name that exempted a creation from the permission check is removed | The check comes first |
| Another node sees a change before this kernel has processed the reply | Path walks are held back from before the change, not from the release |

`TestSharedDirectoryModel` finds a counterexample without each of the first four. Renames and removals of directories keep EX.

## NFS

NFS keeps PR and EX. Its clients drop their entries when the directory's change time differs from the one that they have cached, and two changes within one tick of the
server's clock can have the same. The holder of EX waits for a new one, once for each grant. Concurrent writers would have to wait a tick in each call, and no call from above
shows whether a server's change attribute is finer.

## Results

1,000 files on four nodes, with `test/mountspeed`. The load average was 100 to 400 on 32 cores, so only the counts are reliable.

| Row | Lock operations before | After | Requests before | After | ms before | After |
|---|---|---|---|---|---|---|
| Create | 8,681 | 4,062 | 6,897 | 8,199 to 11,064 | 1,649 | 536, 605 |
| Unlink a neighbor's files | 15,338 | 8,000 | 11,654 | 7,009 | 3,638 | 1,216 |

The lock operations of the creations are now those of separate directories. The further requests are the directory's uncached attributes.

## One lock for a directory's files

It was not built. A prototype of da295f6 that ignored conflicts was 2.2 times as fast for a cold `ls -l`, 1.8 times for creations and `tar`, and 7.4 and 3.5 times for `stat` and `unlink` of another node's files.
It is also the only way to 1 KiB for a cached file, of whose 3.5 KiB the four locks take 2.3. That gain is forgone, for these reasons:

- The manual of da295f6 gives `inode/N` to other clients. Such a client takes no lock on the directory, so its EX would no longer exclude the mount, without an error.
- The same holds for the mounts of da295f6, so no mount could be replaced while others run.
- A silent reader would block the writers of files that it has never read.
- A writer must know its file's directory, and does not after another node's rename, or for a hard link. A lock for a block of inode numbers avoids only this problem.

Instead, a scan requests the locks of a directory's files in one batch ([the mount's speed](mount-speed.md)).
