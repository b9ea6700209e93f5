# A mount that was killed during its replay got its node fenced

**Found by** a model-made review of the journal.

**Symptom.** SIGKILL to a mount between its reconnection and the end of the restart made the daemon request its own fence. Another client's slow replay extended that period to `failure_timeout`.

**Cause.** The mount names the holders of its advisory locks only after the restart, and the eviction did not handle a session that had a connection.

**Fix.** If a session's replay is incomplete, the mount is [evicted](bug-mount-killed-during-restart.md). Otherwise the daemon has all its locks, and reads each one's inode from its name. It keeps the lock until no process has that file open, as after an abort of the connection.

**Tests.** `TestMountKilledDuringItsReplayIsEvicted` and `TestMountKilledAfterItsReplayKeepsAllLocks`.

**A later case.** One run of `TestMountKilledDuringItsReplayIsEvicted` at a load average of 390 kept the evicted mount's locks for good. A mount has ended once its link and all its sessions are
closed, which the daemon checked only when the peer closed one. From reading, the eviction had closed the sessions first. The daemon now also checks when it closes a session itself.
`TestMountEndsWhenDaemonClosesItsLastSession` hung without that.
