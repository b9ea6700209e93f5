# A deadlock's victim got a second ticket in a restart

**Found by** a model-made test that checked recorded histories, in about 1 of 35 restarts.

**Symptom.** A request with an owner got a new ticket after a restart, and later waiters passed it.

**Cause.** The old daemon had withdrawn it as a victim, and exited before the client read the failure. Its replay found no record, and became a new request.

**Fix.** Such a replay fails with `ErrDeadlock`. So does that of a request with an owner and several kinds whose later kind was refused for memory at that moment, since no record tells the two apart.

**Tests.** The script `restart_conversion_of_deadlock_victim`.
