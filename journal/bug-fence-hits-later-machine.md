# A fence powered off a later machine

**Found by** two model-made tests.

**Symptoms.** A coordinator under `lease` fencing stalled while its agent waited for the provider. The next one fenced the worker, which rejoined, and the first agent then powered it off.
And a worker that was restarted under the name of a dead one became a member beside it, and the retried agent powered it off.

**Causes.** A join waits for an earlier coordinator's agents only while that is a member or a voter, and a stopped daemon cannot kill them. A succession skipped the check of identifiers.

**Fix.** The watchdog kills each program once its daemon has stalled for three quarters of `failure_timeout`, which is before that daemon can be removed. After a stall,
membership runs before the next program starts, and cancels the jobs of a lost term. A successor with another name, address or machine ID gets the check of a join. If that fails, so does the succession.

**Not covered.** A machine without the program `timeout` has no such watchdog. If the coordinator's whole machine is frozen, its agent continues when that resumes, until the daemon cancels it.
`serve --check` does not compare a new name with the members'.

**Cost.** Each running program causes two short processes about once a second. A successor with a name that is in use loses its locks.

**Tests.** `TestAgentOfStalledCoordinatorIsKilled`, `TestProgramDoesNotStartOnceItsHookHasCanceledIt`, `TestSuccessorDoesNotTakeTheNameOfAnotherMember`.
