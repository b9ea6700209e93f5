# A restart failed the jobs that started a nested `run`

**Found by** a model-made test of the operator's tools in this round.

**Symptom.** A job under `run` started another `run` while the daemon restarted, and that exited with 66.

**Cause.** The first connection was tried once.

**Fix.** Inside another `run`, it is repeated for 10 s. A model-made test of the clients found that a restart between the connection and its greeting still failed, so the greeting is repeated too.

**Tests.** `TestNestedRunStartsDuringRestart` and `TestNestedRunRepeatsGreeting`, which fail with a single attempt.
