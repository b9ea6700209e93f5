# The check of a node's own BMC cost a restart its locks

**Found by** a model-made test of operators' procedures.

**Symptom.** If a machine could not reach its own BMC, each restart ended its jobs, and could get it powered off.

**Cause.** The start waited 5 s for the device before it opened a socket, and the clients' leases ran out.

**Fix.** While clients wait to replay, the check runs beside the join. If the device reports the running node as off, the node drains without a timeout and exits with status 1,
because a shutdown could end in the very fence that is false. An occupied metrics port neither stops nor delays such a start.

**Cost.** A node with such a device stays a member until its jobs end. `serve --check` reports it beforehand.

**Tests.** `TestPowerCheckDoesNotDelayTheReplay`, `TestSuccessorDoesNotWaitForTheMetricsPort`.
