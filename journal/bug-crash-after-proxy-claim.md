# A crash just after a stopped client has resumed evicts it (open)

**Found by** one run of `TestLateClientKeepsItsLocksTicketsAndNotifications` at a load above 100.

**Symptom.** The client had taken over its proxy, and the daemon was killed within 0.1 s. The successor awaited the process for `failure_timeout`, and then requested its own fence.

**Cause.** From reading: `transferSession` sends `Resumed` before the registry's writer has removed the proxy's record. The successor awaits that session too.

**Fix.** None yet. To try: send `Resumed` after the removal, as the end of a replay does, and set the proxy's idle flag.

**Tests.** That test failed again on two cores, and is marked with `AllowFailure`. A certain failure needs a stalled registry.
