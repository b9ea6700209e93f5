# A mount's crash during a rename on NFS deleted the target

**Found by** a model-made test that killed the mount at the first change of the server's directory.

**Symptom.** A job had `scene.usd` open and renamed a new version over it. After the crash the name existed on no node, and the next listing deleted the old content.

**Cause.** The NFS client renames a target that is open on it to `.nfsXXXX` before it sends the caller's rename. To avoid that name the mount moved the target to a
hidden name first, which is two steps as well.

| Option | Problem | Chosen |
|---|---|---|
| Record the unfinished rename, and let the next holder of the directory undo it | Each missing name would need a second lookup, and a reader may not have permission to undo it | No |
| Link the target to its hidden name, and reopen this node's descriptors through that link | It needs each opener's credentials, and must exclude the calls that use the old descriptors | Yes |

**Fix.** The target's name is then unused, so the client sends one request. Lookups in the directory wait for it, since their descriptors also caused `.nfsXXXX` names.
If the link or an open is refused, as after `chmod 400` of a file that is open for writing, the two steps remain. The first then gives the old file a visible name that nothing deletes.

**What remains.** The client can still take two steps if the name is open on that node outside this mount, or during an `fsync` or a `stat` that began before the descriptors moved.

**Cost.** One open of the source for each handle of the replaced file. It was not timed, since the guests are emulated.

**Tests.** `TestSharedWithNFS/ReplacementOfOpenFile` and `ReplacementOfReadOnlyFile`, which `test/guest/nfs-names.sh` runs on NFS.
