# Making the mount's source coherent

Over NFS the mount lost about half of the updates that two nodes made under `flock`, because the NFS client below it kept its
own caches. `test/guest/nfs.sh` tests the result with Linux 6.1.

| Cache | Option | Chosen |
|---|---|---|
| Data | `fsync` before a release and `POSIX_FADV_DONTNEED` after a grant. The advice skips pages in use, and NFS 3 misses a change within one clock tick. Not built | No |
| Data | A real NFS lock after each grant, which drops the caches. It needs lockd and fails with `nolock`. Not built | No |
| Data | `O_DIRECT`. The page cache above the mount serves rereads. Each small write waits for the server, which was not timed, since the guests are emulated | Yes |
| Attributes, entries | Require `noac,lookupcache=none`. Every lookup would reach the server | No |
| Attributes, entries | `AT_STATX_FORCE_SYNC` once per grant. A writer touches the directory if its change time has not moved since the grant | Yes |

The mount's own `O_PATH` descriptor would turn each unlink into a rename to `.nfsXXXX`, so it is closed first.

bindfs and sshfs cache directory entries for a time, and no call from above drops them. They are refused. A list of accepted
types is safer than a probe at the start, which has no second node to compare with.

## One lockspace for one source

A marker file in the source fails on a read-only or squashed export, and stays after the last mount. The mounts hold shared
locks named after the file handles of the source and its ancestors instead (`lockspace.go`).

The same locks refuse a second file system in a lockspace, whose inode numbers would conflict falsely. Putting the file system's ID into
each lock name would need no refusal, but the ID can differ between a server and its clients, and their locks would then not conflict at all.
So IDs are compared only where a difference is certain.
