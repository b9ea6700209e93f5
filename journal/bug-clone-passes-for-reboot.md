# A clone passed for a rebooted or moved machine

**Found by** a model-made review of [an earlier fix](bug-clone-ends-live-member.md).

**Symptom.** A clone that took over its original's IP address had the original's locks released without a fence. A clone of an only voter that was cut off started a second cluster, with a second EX holder.

**Cause.** Another boot ID on the same disk counted as proof of a reboot, and an only voter resumed at any address.

**Fix.** There are three rules:

- In a cluster that stays in service without the node, a claimed reboot counts only after one attempt of the agent. Any reboot that takes more than `failure_timeout` got that attempt already. A model-made review found that the first version also powered off two rebooted voters that the quorum needed.
- `membership.db` has the hardware IDs of the last member. On other hardware there is no reboot proof.
- An only voter whose last daemon is still a member waits for `fence ack` on other hardware, or at another host without a valid stamp.

**Still open** for a clone with the same IP address whose hardware IDs are equal or unreadable, if the agent fails or the quorum needs the node's vote. In the harmless execution, the machine loses power when the clone's disk was copied and boots when the clone does. All nodes but the unreachable original have the same inputs in both. Refusing both would make each power loss of an only voter, and each reboot beside a broken device, wait for an operator.

**Cost.** A node that crashes and reboots within `failure_timeout` is now fenced. A crashed node whose disk moves to other hardware needs its fence or `fence ack`.

**Tests.** `TestCloneThatTakesOverTheAddressGetsItsOriginalFenced`, `TestCloneOnOtherHardwareHasNoRebootProof`, `TestCloneOfIsolatedOnlyVoterWaits`, `TestMovedOnlyVoterResumesAfterAStopOrAnAcknowledgement`, `TestIsOtherMachine`, `TestQuickRebootOfNeededVotersFencesNobody`. The hardware IDs were tested only with a mock sysfs. `TestKnownIssues/clone` is expected to fail.
