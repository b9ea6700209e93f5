# A restart beside a failing fence stops the node's service (open)

**Found by** a model-made test of the operator's procedures.

**Symptom.** A node held a lock in a group of a dead master whose fence failed. After a restart, none of its clients got any lock until that fence succeeded, and `status` named only a client. No lock is lost.

**Cause.** Nobody can adopt that lock meanwhile, and a node with a predecessor serves only replays.

**What is fixed.** `serve --check` fails on a node with locks while a fence is pending, and `status` names the fence.

**Attempts.** Two prototypes served the connections that had nothing to replay, and both were dropped.

| New requests are taken | Result |
|---|---|
| Once all clients have sent their last replay | The test still fails: a client ends its replay only after its held locks are adopted |
| From the successor's start | The test passes, as do 1,000 seeds each with restarts and overlapping faults. But a script granted EX twice: a seal made for the replay sent a new request to a child, while the holder of that file had yet to replay it |

**Open.** The masters also let every request of a successor use the memory reserve. And the clients that replay, such as a mount, would still wait: the predecessor keeps the locks that they have released, and each group that it mastered stays a partial copy until it leaves the view.
Releasing it for some groups only would need a new rule in the masters.

**Tests.** `TestOperatorLearnsThatAReplayCanWaitForAFence`. `TestRestartBesidePendingFenceServesOtherNames` is expected to fail.
