# The handover before a restart ended while it made progress

**Found by** a model-made test of restarts.

**Symptom.** With three nodes and names of 4,000 bytes, one planned restart made over 2,000 of 15,000 value blocks invalid. The daemon exited after 1 s of its `drain_timeout`.

**Cause.** An offer has its group's key, and needs credit on the link. A pass skips the groups for which there is none, and the handover ended after eight passes.

**Fix.** A pass that has skipped a group does not count if it found fewer groups than the one before. Beside a silent member [other bounds](bug-exit-beside-stall-loses-values.md) apply.

**Cost.** Such an exit takes longer, up to `drain_timeout`.

**Test.** `TestHandoverMovesManyGroupsWithLongNames`.
