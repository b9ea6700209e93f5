# Drains removed the memory reserve

**Found by** a model-made test.

**Symptom.** Three of six servers were drained at 10% load, and left after the load had risen to 73%. All requests were then refused, and one death left about 2,000 groups unmastered. A restart of another server admitted a
deferred drain. `status` never showed why a drain was deferred.

**Cause.** The coordinator checked a drain once. It counted only the server's groups, not its directory entries or reservations, and used reports that lacked a restarted server's groups. The daemon replaced the coordinator's reason with the node's own status.

**Fix.** The check runs in every plan, counts the server's whole usage, and returns it to service above 97%, for at least one failure timeout. Until every server has reported after a rebuild, only a drain that fits twice is admitted.
`status` keeps the reason. A canceled stop no longer exempts the next drain from the check.

**What failed.** Deferring every drain during a recovery failed `TestJoinsAndDrainsGoOnBesideARecoveryAndAPendingFence`.

**Cost.** A server's own clients' locks count until they are released, so its handover can start later.

**Tests.** `TestDrainIsDeferredAgainWhenTheLoadRises`, `TestDrainCountsDirectoryEntriesAndReservations`, `TestRestartAdmitsNoDeferredDrain`, `TestCanceledStopKeepsNoLaterDrainFromWaiting`, `TestStatusKeepsTheReasonOfADeferredDrain`.
