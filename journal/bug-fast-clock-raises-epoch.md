# One fast clock at a plain restart made a later reboot an outage

**Found by** a model-made test of operators' procedures.

**Symptom.** All daemons restarted while the coordinator's clock was 30 days ahead. After a later power loss, with correct clocks, the voters waited until `recover`.

**Cause.** The first admission raises the epoch to the wall clock's floor. That covers a restore that even the stamps miss, such as a snapshot with memory, so dropping it was rejected.

**Fix.** Except in a new cluster, the epoch rises only as far as the clock of another node confirms, in its answer to the catch-up.

**Still open** for a one-node cluster. A restart under a fast clock has the same inputs as one 30 days after the resumed snapshot of a running machine, where the higher epoch keeps sequence numbers from repeating.

**Cost.** A voter that hears only earlier releases, or no other node, does not raise the epoch to the floor.

**Tests.** `TestOneFastClockDoesNotRaiseTheEpoch`. `TestKnownIssues/fast_clock` is expected to fail.
