# The end of a daemon discarded the dirty pages of its mount

**Found by** a model-made test of the mount.

**Symptom.** After SIGINT to a healthy daemon, stores that had preceded the signal by 10 s were lost, and the daemon exited with status 0.

**Cause.** A mount with an open file is never idle. At `drain_timeout` the daemon disconnected it, and only then did the mount try to write.

**Fix.** At that timeout the daemon tells the mount to stop, and keeps its sessions. The mount also starts a writeback when a shutdown begins and when its
daemon exits, for the files whose exclusive lock it has.

A crash of the mount still loses the stores that no `msync`, `fsync`, `munmap` or `close` has confirmed, as a power loss does, and each later `msync`, `fsync` or `close` fails.
Only the dead process knew which file of the source each of the kernel's nodes is.

**Tests.** `TestEndOfDaemonWritesDirtyPages`.
