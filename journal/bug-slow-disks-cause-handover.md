# Slow disks on all voters cause a needless handover (open)

**Found by** a model-made review of the fixes to membership.

**Symptom.** With 700 ms for each `fdatasync` on all voters, a non-voter's restart made the coordinator hand over in 3 of 4 runs. Nodes were suspended for 0.4 to 6.7 s, and lost no lock.

**Cause.** From reading: the detector's handover rule takes the delay for a fault of the coordinator.

**Fix.** None was tried.

**Tests.** None.
