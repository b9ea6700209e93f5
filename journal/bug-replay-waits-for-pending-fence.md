# A restart beside a failing fence stops the node's service (open)

**Found by** a model-made test of the operator's procedures.

**Symptom.** A node held a lock in a group of a dead master whose fence failed. After a restart, none of its clients got any lock until that fence succeeded, and `status` named only a client. No lock is lost.

**Cause.** Nobody can adopt that lock meanwhile, and a node with a predecessor serves only replays.

**What is fixed.** `serve --check` fails on a node with locks while a fence is pending, and `status` names the fence.

**Open.** Serving the other clients was not tried. The predecessor keeps the locks that they have released, and each group that it mastered stays a partial copy until it leaves the view.
Releasing it for some groups only would need a new rule in the masters.

**Tests.** `TestOperatorLearnsThatAReplayCanWaitForAFence`. `TestRestartBesidePendingFenceServesOtherNames` is expected to fail.
