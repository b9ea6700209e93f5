# A restart released the lock of a descendant that had the connection

**Found by** a model-made test that killed `run` and its supervisor.

**Symptom.** The descendant kept the lock until the daemon restarted. Another node then got it without a fence, and both wrote.

**Cause.** The registry had only the process that connected, so its exit counted as the end of the session.

**Fix.** Each record also has the inode, the cookie and the network namespace of the client's socket, and a later daemon asks `unix_diag` whether that
socket exists. This also covers a descriptor in another socket's queue, which a search of `/proc` would miss. The socket is stored in a second record
without a PID, which earlier releases skip as a free slot.

**Cost.** Two netlink queries for each session. The sessions of an earlier release, and a kernel without `unix_diag`, have the old behavior.

**Tests.** `TestRestartAwaitsADescendantWithTheConnection`.
