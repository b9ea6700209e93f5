# `rmdir` on NFS changed the modes of removed files, or failed

**Found by** model-made tests with several users on NFS.

**Symptom.** `rm -r` of a private directory with a hard link changed the published file from 644 to 600. Another node's read of a removed file gave `EACCES`.
`rm -r` of a colleague's directory gave `ENOTEMPTY`, even if no file was open.

**Cause.** `rmdir` moved the hidden names to the parent, and first cleared the bits of the users who could search only there. That changes the inode, and needs its owner.
A lock that another node had only cached was enough to hide a file.

| Option | Problem | Chosen |
|---|---|---|
| Rename the directory itself to a hidden name | It would still accept new files from programs that work in it, so each creation would need a check | No |
| One directory for all removed files | The root may be read-only, and mounts serve different parts of a file system | No |
| Move the files to a new hidden directory with mode 722 | It needs space, and adds to the parent's link count | Yes |

**Fix.** No user but its owner can search that directory, and anyone can move it on when the parent is removed. Root's mount acts as a directory's owner where the caller is refused.
A removal waits 5 ms for cached locks, and `rmdir` first deletes the hidden files that are closed.

**Cost.** The removal of a file that is open on another node takes 5 ms longer. On a full source, `rmdir` beside such a file can fail with `ENOSPC`.

**Tests.** `TestSharedWithNFS/RemovalOfDirectories` and `RemovalOfForeignDirectories`.
