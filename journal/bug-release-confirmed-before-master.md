# A restart confirmed a release before its master had applied it

**Found by** model-made tests that checked recorded histories across restarts.

**Symptom.** `Unlock` returned nil, and a try-lock on another node then failed. With a link outage of 2 s, a reader got the old value block as valid. `FenceNode` had the same fault.

**Cause.** `Resumed` confirms the releases and cancellations that the old daemon left unanswered. The successor sent it when its own view lost the predecessor, but each master releases
those locks only when it applies that view. A downgrade was not affected, since the master adopts the lock in its present mode.

**Fix.** The daemon first asks each peer for an acknowledgement, which a peer gives only in that view or a later one (`daemon/viewbarrier.go`). For a silent peer it waits for the longest
`failure_timeout`, which ends each lease from before the view. A client that has called `fence-node` gets its membership events in the same way. The barrier of the recovery would not
do: it leaves out a demoted node, which still serves its own clients.

**Cost.** One round trip to each peer, and a connection to each in a cluster of over 256. While a member is silent or awaits its fence, the calls of a restarted node's clients wait up to 6 s longer.

**Tests.** `TestUnlockAcrossARestartWaitsForItsMaster`, `TestFenceNodeWaitsForTheMasters`.
