# An agent's child outlived the coordinator

**Found by** a model-made test of operators' procedures.

**Symptom.** After a crash of the coordinator, the child of a shell agent powered off a node that had rejoined.

**Cause.** `Pdeathsig` reaches only the first process.

**Fix.** A shell beside each program kills its process group when a pipe from the daemon closes.

**Cost.** One more process for each run. Without `/bin/sh` there is no watchdog.

**Tests.** `TestAgentsChildEndsWithTheDaemon`.
