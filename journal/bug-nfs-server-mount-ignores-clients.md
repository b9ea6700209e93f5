# A mount of an NFS server's own disk ignored the clients' caches

**Found by** model-made tests in which the server was a node.

**Symptom.** Its rename or unlink gave `ESTALE` to clients that had the file open. Of the names that it created in quick succession, 20 to 41% stayed missing on an NFS 3 client.

**Cause.** A mount hid open files, and advanced change times, only if its own source was NFS.

**Fix.** Each mount of NFS holds one lock of the lockspace in CW. Each other mount holds it in PR until it blocks, and from then on does both, and no longer shares directories.
Refusing the mix was simpler, but would end a documented setup. It also lets CI run the code for hidden names, with a test's client in place of the NFS mount.

**Cost.** One lock for each mount, and a record of the change time for each cached directory.

**Test.** `TestSharedWithNFS`. `test/guest/nfs-names.sh` runs it and `TestNamespace` with the server's disk as one source.
