# A finished agent kept a fenced node from rejoining

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** While a former coordinator was silent, a node that it had fenced waited for the timeouts of all its devices.

**Cause.** The removal recorded only that an agent may have been started.

**Fix.** A coordinator that commits both the death and the removal records that no agent can be running. No other can have started one, and its own has ended. The wait [stays](bug-waits-for-safety.md) if an election interrupted the fence.

**Cost.** None.

**Tests.** `TestFinishedAgentOfSilentCoordinatorDelaysNoJoin`.
