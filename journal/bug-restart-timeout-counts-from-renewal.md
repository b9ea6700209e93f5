# A daemon had 4.6 to 5.6 s to restart, not `failure_timeout`

**Found by** a model-made review of [an earlier fix](bug-loss-reported-after-next-grant.md), which had shortened the promise.

**Symptom.** A daemon that started 5.8 s after its exit found its jobs killed. After a crash, 5 s could get the node fenced.

**Cause.** The clients, the failure detector and the `lease` fence all counted from the last renewal. The clients knew only their lease, and had to give up before the fence ended.

**Fix.** Each of the three now waits longer than the one before it.

| | After the exit | At most, after the last renewal |
|---|---|---|
| Clients, which learn `failure_timeout` in protocol version 4 | 6.3 s | 7.8 s |
| The detector, from the first refused connection | 6.75 s | 8.25 s |
| A `lease` fence | | Always 8.25 s |

The fence does not depend on the refusal, because a daemon can also exit behind a partition. The voters keep the detector's deadline: the simulator showed
that a returning voter can cause an election, after which the new coordinator declared it dead. The rule for repeated outages now also spares a single restart.

**Cost.** A daemon that does not return is declared dead 0.75 to 1.75 s later. Under `lease` fencing, every dead node's locks are released 2.25 s later.
Under a coordinator of the previous release, a client can report its loss after the next grant, although its lock is invalid in time.

**Tests.** `TestDaemonHasItsWholeFailureTimeoutToRestart`, `TestFailureTimeoutOfARestartCountsFromTheExit`, `TestLeaseFenceOutlastsTheClientsWaitForARestart`,
`TestClientWaitsForFailureTimeoutButNotForALeaseFence`, and Python's `test_client_tries_to_reconnect_after_its_lease`.
