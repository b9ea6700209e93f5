# SIGINT during a long replay got the node fenced

**Found by** a model-made test of operators' procedures.

**Symptom.** The daemon exited without leaving, 22 ms after its replay, although each holder would have exited at once.

**Cause.** `drain_timeout` and the time for the exit ran during the replay, in which no client can release a lock.

**Fix.** They start at its end.

**Tests.** `TestDrainTimeoutStartsAfterTheReplay`.
