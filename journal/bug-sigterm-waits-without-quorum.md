# SIGTERM took 2 s longer without a quorum

**Found by** a model-made test of the operator's procedures.

**Symptom.** Five daemons were stopped in turn and then started. All clients lost their locks.

**Cause.** The renewal before an exit had a timeout of 2 s. Each daemon used all of it once the voters had exited, while the clients of the first ones waited.

**Fix.** The timeout is 0.1 s. The time for a restart [no longer depends](bug-restart-timeout-counts-from-renewal.md) on that renewal.

**Cost.** After a slower renewal, a client of the previous release waits up to 1 s less for the next daemon.

**Test.** `TestDaemonsThatAreStoppedInTurnKeepTheirLocks`.
