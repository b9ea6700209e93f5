# SIGTERM ended the session of a client that was releasing its last lock

**Found by** model-made tests of restarts and of the clients.

**Symptom.** `Unlock` reported a lost lock, and the client was closed for good.

**Cause.** The daemon removed the record of each client without a lock or request. A release whose confirmation was outstanding did not count, but the client needs `Resumed` for it.

**Fix.** Such a release counts as lock state.

**Test.** `TestRestartKeepsTheSessionOfAnUnconfirmedRelease`.
