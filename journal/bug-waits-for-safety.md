# Waits of over 30 s that exclusion requires

**Found by** earlier model-made tests, which recorded them as limits. All stay open, and each has a case of `TestKnownIssues` unless another test is named.

| Symptom | Why it is not fixed |
|---|---|
| A dead node's locks stay while its fence devices fail, or [one hangs](bug-hung-device-delays-next.md) | A dead node and a partitioned writer look alike, so only the fence makes a release safe |
| Nothing is granted while the only voter is down | The other node of two cannot tell that from a partition, in which the voter goes on |
| After a power loss, a majority of the voters does not serve | A power loss looks like a restored snapshot, and the absent voter may have the only copy of a removal |
| All leases expire if most voters' disks fail after a demotion | The promotion is a commit, which needs a majority of the disks. Raft holds its answers behind that write |
| After an election during its fence, a node cannot rejoin while a former coordinator is silent and unfenced | That node may still run an agent, which would power off the new holder of locks |
| A node that does not run for `failure_timeout` is fenced | It looks like a dead one. A longer timeout trades this against the 30 s |
| Four links that carry probes but no lock traffic take 26.5 s and a fence (`TestFourLinksWithoutLockTrafficAreJudgedInTime`) | Congestion looks the same, and a shorter timeout would fence healthy nodes. The known cause, an MTU black hole, no longer breaks a link |

A node that is stopped for 4 s of every 4.2 s keeps its locks, and each wait for it stays within the 30 s. Removing it would trade its locks for speed.
