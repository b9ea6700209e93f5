# A restart with held locks installed a device whose fence is false

**Found by** a model-made test of [the delayed power check](bug-power-check-delays-replay.md).

**Symptom.** With the address of a machine that was off, the node drained without a reason in `status`. The drain could be canceled, and a later fence
succeeded while the node ran.

**Cause.** The join had replaced the stored devices before the check failed.

**Fix.** The node tells the coordinator, which replaces its devices with one that always fails. The drain cannot be canceled, and `status` shows the
error.

**Cost.** The false device is in force for the duration of the check, at most 5 s.

**Tests.** `TestDeviceThatReportsASuccessorAsOffFencesNothing`.
