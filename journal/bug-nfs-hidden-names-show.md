# Hidden names on NFS showed in link counts, times and a lack of space

**Found by** model-made tests that compared the mount with plain NFS.

| Symptom | Cause | Fix |
|---|---|---|
| `st_nlink` counted a hidden name on a node that had not seen the file before | Only a node with a conflict looked for the marker, and only in `GETATTR` | Each reply for an inode with several links looks, once for each grant |
| A directory lost the time that `rsync -a` had set | The later deletion is a change of the directory | It restores the time, under locks that also exclude this node's requests |
| `rm` of a closed file gave `ENOSPC` | A cached lock made it need a longer name | It waits for that lock, for 2 s after such a failure |

A node that had listed a hidden name kept its marker for up to 2 s after the deletion, which lowered the count of the other links. A file is now deleted only once its marker is free.
So the marker needs no file handle, and also works on NFS 4.0 and between versions.

**Cost.** One try-lock for each grant of a file with several links, or of a directory with subdirectories.

**What remains.** The server refuses the old time unless the mount can act as the directory's owner. A file that two nodes have hidden under different names counts one link too many.

**Tests.** `TestSharedWithNFS/LinkCounts`, `DirectoryTime` and `TestRemovalOnFullSourceOfNFS`.
