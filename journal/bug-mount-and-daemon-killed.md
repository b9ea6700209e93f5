# A running holder's `flock` was released without a fence

**Found by** a model-made review of the journal.

**Symptom.** The mount and the daemon were killed, the daemon was started again, and the fence agent failed. After 12 s another node got the lock.

**Cause.** The new daemon took the exit of every registered client as proof that the locks were unused. The holders of a mount's locks are not registered.

**Fix.** The daemon records the device number of each mount beside its socket. Its successor gives the proof only once no process has a file of those
devices open or mapped, and never if it may not inspect the processes of the mount's user.

**Cost.** While its fence fails, such a node stays out of the cluster until those files are closed. The log names the processes.

**Tests.** `TestHolderOutlivesMountAndDaemon`.
