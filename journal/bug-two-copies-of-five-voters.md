# Two copied disks of five ended every member

**Found by** a model-made test of operators' procedures.

**Symptom.** Two of five voters started on copies while a third was paused for 2 s. Every member under `lease` fencing was declared dead.

**Cause.** The catch-up ended with three answers, and the [rule for copies](bug-copied-disks-revive-member.md) had to count the silent voter as a copy.

**Fix.** Before it applies that rule, a voter waits up to 12 s for the silent ones.

**Cost.** That wait. After it the members are still removed, because the silent voter and the two lost disks may have committed a removal.

**Tests.** `TestTwoCopiedDisksOfFiveRemoveNoMember`.
