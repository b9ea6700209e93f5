# A client reported a loss after another node had the lock

**Found by** a model-made test of [the longer time for reconnecting](bug-clients-give-up-early.md).

**Symptom.** Under `lease` fencing, `on_lost` ran 1.5 s after the next grant. The validity of the lock was right.

**Cause.** 140% of a fresh lease is 7.6 s, and the cluster waits only 6 s.

**Fix.** Clients try for 105% of the remaining lease, which is half of the margin between a lease and its fence.
The coordinator now grants SIGTERM's renewal at once, where it had taken up to half a second of that lease.

**Cost.** A daemon must open its socket within 5.6 s of the last renewal. A client cannot both wait for all 6 s and report the loss before their end.

**Tests.** `TestLossIsReportedBeforeALeaseFenceEnds`, and Python's `test_client_tries_to_reconnect_after_its_lease`.
