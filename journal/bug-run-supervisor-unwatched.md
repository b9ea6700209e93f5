# The descendants of `run` wrote beside the next holder

**Found by** model-made tests of the clients.

**Symptom.** After the command had exited and left a worker, one SIGKILL to the supervisor released the lock while the worker wrote. A stopped supervisor did not stop its command at the end of the lease.

**Cause.** Only the frontend watched the supervisor, only for its death, and only until the command's exit.

**Fix.** A third process, the watchdog, is the supervisor's parent for its whole life. It continues a stopped supervisor. After its death, it keeps the lock until it has killed the descendants. A local fence can then no longer freeze the supervisor, which reported 137 for its command; SIGKILL without a lease now counts as a lost lock. What remains is in bug-run-descendants-unstoppable.md.

**Cost.** One more process for each `run`.

**Tests.** `TestDescendantsDieWithSupervisorAfterCommandExit`, `TestStoppedSupervisorStillEnforcesLease`. Three tests that kill the supervisor to examine the next line of defense now kill the watchdog first.
