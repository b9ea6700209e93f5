# A crash just after a stopped client had resumed evicted it

**Found by** one run of `TestLateClientKeepsItsLocksTicketsAndNotifications` at a load above 100.

**Symptom.** The client had taken over its proxy, and the daemon was killed within 0.1 s. The successor awaited the process for `failure_timeout`, and then requested its own fence.

**Cause.** `transferSession` sent `Resumed` before the registry's writer had removed the proxy's record. The successor awaited that session too.

**Fix.** `Resumed` follows the removal. The session is still transferred first, so that a record covers the locks at all times.
The end of an ordinary replay needs no such order: a successor ignores the records of any incarnation but its predecessor.

**Cost.** A claim waits for one more write to the registry. A crash before `Resumed` is [a crash during a replay](bug-second-exit-during-replay.md).

**Test.** `TestClaimIsConfirmedAfterTheRemovalOfTheProxyRecord` stalls the registry.
