# A mount that was killed during its daemon's restart got the node fenced

**Found by** a model-made review of the journal.

**Symptom.** After SIGTERM to the daemon, SIGKILL to the mount and a start of the daemon, the fence agent ran, and an unrelated `run` lost its lock.

**Cause.** Only the mount knew its locks and their holders, so the new daemon offered no succession.

**Fix.** The successor evicts the mount like [a client](bug-one-client-fences-node.md). It waits for the kernel's caches to expire, and kills each process that has
a file of the dead mount open or mapped, with its descendants. It first checks that one such file gives `ENOTCONN`, since device numbers are reused.
Under `lease` fencing it waits for the lease instead.

See also [a network source](bug-mount-idle-network-source-fenced.md) and [a kill during the replay](bug-mount-killed-during-replay.md).

**Cost.** Those processes are killed, as the fence would have done.

**Tests.** `TestMountKilledWithoutDaemonKeepsOtherLocks`.
