# Clients gave up before a daemon's time for a restart had ended

**Found by** model-made tests of restarts and of the clients.

**Symptom.** A daemon that returned after 5 s of the documented 6 s found its jobs killed. A Go client that had been stopped past its lease made no attempt to replay, and got its node fenced.

**Cause.** Clients tried only until the end of their lease, which is 4.4 to 5.4 s after the exit. The cluster's 6 s also counted from the last renewal, up to a second before the exit.

**Fix.** Both clients try for 140% of the remaining lease, which covers `failure_timeout`, make at least one attempt, and start again after a daemon that answered has exited. Their locks are suspended
meanwhile. On SIGTERM the daemon renews its lease before it exits. The Go client also drops the grants that it had held back during a suspension: it applied them after the replay, with the old daemon's handles.

**Cost.** A loss is reported up to 2.2 s later, and SIGTERM takes up to half a second longer. After a crash the time still counts from the last renewal.

**Tests.** `TestClientReconnectsAfterTheEndOfItsLease`, `TestSuspendedClientReplaysItsLocks`, `TestGrantDuringASuspensionEndsWithItsDaemon`, and Python's `test_client_tries_to_reconnect_after_its_lease`.
