# One client that could not replay cost all clients their locks

**Found by** model-made tests with containers, `setuid`, `exec` and stopped clients.

**Symptom.** A restart got the machine fenced if one client was stopped or could not reach the new socket. After a crash that client did not even need
a lock. On SIGTERM, a holder of an old protocol version made the daemon disconnect all holders.

**Cause.** Only a client knows its locks after a restart, and the node's fence was the only way to end the wait for it. The registry did not say which
sessions had locks.

**Fix.** The successor evicts that client (`daemon/eviction.go`). Under `lease` fencing it waits for the client's lease, which is all that the fence
would have done. Otherwise it freezes and kills the client, the processes with its connection and their descendants, and requests the fence only if
that fails. SIGTERM now leaves the locks to a successor beside such a client.

A session without locks is marked in a mapped file, with one store, and the next daemon drops it. The mark follows the flush of its last answer, and
is cleared before its next request. The file exists only on tmpfs, because a page fault that waits for a disk would stall the daemon.

Two options were rejected. Releasing the locks when the client closes its old socket would release them under a program that has not noticed the loss.
Waiting without a limit would block the node's other clients, and every group that it mastered.

**Cost.** The evicted client still loses its locks, and the node's calls wait for `failure_timeout`. To keep those locks too, the daemon would have to
copy each lock to memory that outlasts it; [replay.md](replay.md) has that option's cost.

**Tests.** `TestClientThatDoesNotReplayIsKilledWithItsDescendants`, `TestClientThatCannotReplayLosesOnlyItsLease`,
`TestReplayAwaitsOnlyClientsWithLocks`. A stopped client [now keeps its locks](bug-stopped-client-is-evicted.md).
