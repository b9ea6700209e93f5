# `evict` released a descendant's lock during its write

**Found by** a model-made test of the operator's tools: `run job -- PROGRAM`, where PROGRAM locks a frame and starts a writer whose write takes 6 s.

**Symptom.** The eviction of the job freed the frame at once, and the killed writer's data replaced the next holder's.

**Cause.** Only a process with a connection of the named PID was killed last. PROGRAM, with a connection of its own, died together with its children. The eviction after a restart had the same mistake.

**Fix.** Both kill through `registry/killorder.go`. A process that has any client's connection, or a file of a FUSE mount, is killed only once none of its descendants can write. A descendant that waits at its exit for a frozen tracer cannot.

**What failed.** Ordering every process, and then every process with a socket, left an ordinary parent stopped if the daemon restarted during the eviction. `run` then kept its lock for good, and
`TestEvictKeepsTheLockOfAnUninterruptibleWriter` failed. So the daemon names the connections.

A second model-made test then put `timeout` between the two holders. Its exit orphaned the inner holder's process group, and the kernel's SIGHUP ended that holder early. So a holder's ancestors wait with it.

**Test.** `TestEvictKeepsTheLocksOfADescendantUntilItsWriterHasExited` fails without the fix.
