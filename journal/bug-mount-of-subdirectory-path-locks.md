# Path locks missed each other if one node mounted a subdirectory

**Found by** a model-made test of the clients.

**Symptom.** Node 1 mounted the source and node 2 a subdirectory. A file that was created under `run` on node 1 got a second exclusive holder on node 2.

**Cause.** The name of a path started at each mount's own root.

**Fix.** The mount reports its source's path within the file system as `system.loftlock.source`. Path locks and `flock` also use the name that starts there.

**Cost.** If the subdirectory is on NFS or a bind mount, `flock` of a file with several links waits for each path lock outside that directory.

**Tests.** `TestFlockBesidePathLocks/Subdirectory`.
