# A client in a debugger or a frozen cgroup still got its node fenced

**Found by** a model-made review of [the eviction](bug-one-client-fences-node.md).

**Symptom.** The eviction timed out.

**Cause.** A frozen thread sleeps and takes no SIGSTOP. The pidfd of a traced process reports its exit only once the tracer has reaped it.

**Fix.** A thread that still sleeps 0.5 s after SIGSTOP counts as stopped, and a process with only zombie threads as exited.

**Cost.** The freezer of cgroup v1 also delays SIGKILL, so the node is then still fenced.

**Tests.** `TestKillDoesNotWaitForATracer`, `TestKillDoesNotWaitForAFrozenCgroup`. The case of the cgroup needs root and cgroup v2, and was checked only with real processes.
