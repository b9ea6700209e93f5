# A restart failed a Python job's forked worker

**Found by** a model-made test of the clients.

**Symptom.** A job held a lock and had a `multiprocessing.Pool`. A worker's first request during a restart of 0.3 s raised `ConnectionClosedError`.

**Cause.** A forked child opens its own connection, and tried that once.

**Fix.** It repeats the connection for 10 s, or until the call's deadline. So does any Python process under `run`.
A model-made test of the first version found that a missing daemon then raised `Timeout`, like a held lock. A failed connection now keeps its error, and `EACCES` is not repeated.

**Cost.** Without a daemon, the error of such a process comes 10 s later.

**Tests.** `test_forked_child_waits_for_restart` and `test_missing_daemon_is_no_conflict_for_forked_child`, which failed without their fixes.
