# A hung fence device delays the next one by minutes

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** A dead node with two devices keeps its locks for the whole timeout of the first: 482 s for `fence_ipmilan`, and 2 minutes for a custom agent.

**Cause.** The devices run strictly one after another. A shorter default timeout would keep a slow device from ever succeeding.

**Fix.** None. Commit 5d43b9d started the next device after 12 s, and killed the others at the first success. A model-made review showed that killing an agent does not withdraw its request: a slow mock device power-cycled the node after it had rejoined and taken a lock. That loss is worse than the wait, so the change was reverted. A complete fix must release the locks at the first success, and delay the power-on and the join until every agent has ended, across elections too.

**Cost.** The wait stays.

**Tests.** `TestHungDeviceDoesNotDelayTheNext` is expected to fail.
