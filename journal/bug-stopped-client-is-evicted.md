# A holder that was stopped during a restart was killed

**Found by** a model-made review of the promises: a paused client revokes no lock.

**Symptom.** A holder that was stopped, or blocked by a page fault in a mount, was [evicted](bug-one-client-fences-node.md) 6 s after a restart. Under `agent` fencing the daemon killed it.

**Cause.** Only the client knew its locks.

**Fix.** The daemon saves each session's replay, as frames of the client protocol (`daemon/save.go`). It saves all sessions when it exits for a restart. For a crash it saves those
that have left two leases unread. Such an entry counts only while a word in the mapped file `<socket>.idle` has its stamp, and each request or answer first clears that word.

Where the successor would have evicted the client, a proxy now sends those frames (`daemon/proxy.go`). When the client continues, its replay is answered from the proxy's records.
The two can differ by what was in the socket, so the proxy cancels, downgrades and releases the difference, and passes its engine session on (`daemon/proxy_claim.go`).
The clients and the masters are unchanged, and a restart in which every client replays starts no proxy.

Waiting for a stopped client, in either daemon, was rejected: one Ctrl-Z would block an upgrade, or every group that the node mastered.

A temporary test made 240 restarts under contention, with conversions, cancellations, value blocks and requests for three kinds, while two of each node's three clients were late.
Its 280,000 operations had no overlap, outdated value or loss.

A model-made review then found that a grant from the proxy lacked its value block, and that a crash just after the replay still evicted the client.
The proxy now keeps the value, and is saved at once. It also no longer invalidates a value block when it releases a grant whose request the client has canceled.
That still happens if an earlier daemon got the grant, since the client may have seen it.

**Cost.** Each renewal takes one `ioctl` for each client with locks. The file is limited to 0.25% of the cap, from 128 KiB to 4 MiB: a model-made test showed that
a fixed 4 MiB exceeded the bound on resident memory under a cap of 1 MiB. SIGTERM waits up to 0.3 s for the file.
The node's other clients still wait `failure_timeout`, but only in the first restart.

**Open.** A client is still evicted if the daemon crashes within 2 s of its stop or of a grant to it, if it is stopped in the middle of its replay, or if its locks exceed the file.
That needs a copy of every lock, with a cost for each operation. A request for several kinds that was between two of its queues begins anew.
Saving each client whose locks have not changed for 2 s would narrow the first case. That was not tried: it would encode the file at most renewals, and not end the case.

**Tests.** `TestClientThatIsStoppedDuringARestartKeepsItsLock`, `TestClientThatWaitsForTheMountKeepsItsLocks`, and the others in `test/proxy_test.go`.
`TestClientThatIsStoppedJustBeforeACrashKeepsItsLock` is expected to fail.
