# A node fails to start right after its predecessor stopped

**Found by** CI: `TestStoppedHolderKeepsItsLockUntilTheFence` failed once.

**Symptom.** A node that was closed and started again in one process got "data_directory is in use by another daemon".
A program with an embedded node can meet this whenever it also starts child processes.

**Cause.** Inferred from the log, since the race did not repeat: a child has a copy of every descriptor between fork and exec, so a `flock` outlasts the close.
The ports for peers and metrics, and the lock on a local cluster's directory, had the same race. The voters' store already unlocked explicitly.

**Fix.** Each of the four waits up to 2 s for the resource. Unlike an explicit unlock, this also covers a predecessor that crashed beside a fork.

**Cost.** A second daemon on the same directory or port is refused after 2 s instead of at once.

**Tests.** `TestStartWaitsForDescriptorsOfAForkedChild` holds each of the daemon's three resources for 200 ms. All three cases failed without the fix.
