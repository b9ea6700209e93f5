# The descendants of a killed `run` write without its lock

**Found by** a model-made review. If the frontend, the watchdog and the supervisor were all killed, as by a pattern on their command line, nothing stopped the command's descendants at the end
of the lease. A model-made test then showed more: a descendant without the connection, such as any child of Python's `subprocess`, lost the lock at once, under both fence methods.

**Cause.** Only those three processes knew the tree, through being subreapers.

**Fix.** The supervisor marks its descendants, and the daemon kills the marked processes when the supervisor has exited or its connection closes with a lock. The lock stays until they have exited.
A starting daemon does the same for the exited clients in its registry, and fails to start if it cannot.

| Mark | Result |
|---|---|
| A cgroup | Needs root or a delegation, and takes the job out of its scheduler's cgroup or nests one in it |
| An environment variable | `env -i` and `subprocess` with `env` drop it |
| The connection's descriptor | Most runtimes close it in their children |
| The soft `RLIMIT_LOCKS` | Chosen. Linux has not enforced it since 2.4, and it needs no privilege |

The value is a hash of the supervisor's PID namespace, PID and start time. The daemon computes it, so a client cannot direct the kill at another's processes.

**What a model-made review of the fix found.**

| Case | Cause | Fix | Test |
|---|---|---|---|
| Two nested runs are killed, and the outer lock ends during a write | The inner mark replaces the outer one | The daemon reads the mark of each supervisor's parent, and so knows the nesting | `TestKilledRunKeepsLocksUntilItsWriterHasExited/BothRuns` |
| `run` never ends a job with a PID namespace | The exit of the namespace's first process waits for a stopped parent to reap another | A process in that kernel function counts as unable to write | `TestRunKillsCommandWithPIDNamespace` |
| A job is killed during a restart, and the node's other jobs lose their locks | The daemon waits for an exit, whose `close` waits for the mount, which waits for the daemon | Before the end of the replay, a process that waits for FUSE in its exit counts as exited | `TestRunKilledDuringDaemonRestartKeepsOtherLocks` |

The last two need `/proc/PID/wchan`. In the last, such a process may not have flushed its later descriptors yet. Having the mount answer that `close` at once was rejected: another node could then find the lock
of an exited process. The cycle remains if the exiting process has a connection to the daemon, or a process of `run` that has one waits for it. The same rule in the eviction
was tried: the connection stays open, so the node still requests its fence.

**Not covered.** The time for which the daemon is down or stalled; a kill during the replay that leaves no process with the connection; a `run` in another PID namespace while no daemon runs;
a descendant that changes the limit. Under `lease` fencing nothing can cover the first, apart from a PID namespace.

**Cost.** The daemon reads each supervisor's state twice a second. It searches `/proc` only for a connection that ends with a lock, which five kinds of ordinary runs did not cause.

**Tests.** `TestDescendantsEndWithoutAnyProcessOfRun` replaces `TestDescendantsStopWithoutAnyProcessOfRun`, whose fake daemon could not kill.
