# Waits of over 30 s that exclusion requires

**Found by** earlier model-made tests, which recorded them as limits. All stay open, and each has a case of `TestKnownIssues` unless another test is named.

| Symptom | Why it is not fixed |
|---|---|
| A dead node's locks stay while its fence devices fail, or [one hangs](bug-hung-device-delays-next.md) | A dead node and a partitioned writer look alike, so only the fence makes a release safe |
| Nothing is granted while the only voter is down | The other node of two cannot tell that from a partition, in which the voter goes on |
| After a power loss, a majority of the voters does not serve | A power loss looks like a restored snapshot, and the absent voter may have the only copy of a removal |
| After an election during its fence, a node cannot rejoin while a former coordinator is silent and unfenced | That node may still run an agent, which would power off the new holder of locks |
| A node that does not run for `failure_timeout` is fenced | It looks like a dead one. A longer timeout trades this against the 30 s |

A node that is stopped for 4 s of every 4.2 s keeps its locks, and each wait for it stays within the 30 s. Removing it would trade its locks for speed.

## Attempts that were built and dropped

| Case | Change | Result |
|---|---|---|
| Recurring stalls | Declare a member dead once its outages add up to 12 s | The waits end, but a node that keeps its lease is dead after 18.5 s, which fails `TestRules` |
| Recurring stalls | Keep an unstable member demoted until its outages have decayed | Simulated requests to it still wait 4 s |
| Overload | Double the timeout while the member's connection is open | No effect on real daemons, which close an unanswered connection earlier |
| Overload | Double it while the member's kernel accepts connections | A real daemon survives a stop of 8 s, but one that stays frozen is fenced after 11.9 s instead of the documented 6 s. That only moves the threshold, as `failure_timeout` does |
| Only a majority returns | Trust a disk 13 s after a start that follows a power loss | The majority serves, but with one restored snapshot a fenced member receives a lease |
| The only voter fails | The other node of two appoints itself after 12 s | It serves, but a partition under `lease` fencing commits two states with one version |
