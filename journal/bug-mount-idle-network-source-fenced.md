# An idle mount of a network source got its node fenced

**Found by** a model-made review of the journal.

**Symptom.** After SIGTERM to the daemon, SIGKILL to the mount and a start of the daemon, the node was fenced and its other clients lost their locks, although the mount had changed nothing.

**Cause.** The count of changes in progress was in memory that ended with the two processes, so the next daemon had to assume one.

**Fix.** The mount also counts in its record of locked files, which it maps. The daemon stores that location in `<socket>.mount-devices`, and its successor evicts the mount if it reads zero there. The daemon maps nothing, so a truncation cannot give it `SIGBUS`, and it accepts a path only from root or its own user. A change that waits for its lock counts too. In every other case the fence remains.

**Cost.** Two atomic additions for each change.

**Tests.** `TestMountOfNetworkSourceKilledWithoutDaemon`. `TestMountKilledDuringDaemonRestart` requires the fence during a change.
