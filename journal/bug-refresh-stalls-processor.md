# A mount stalled its processor for a second

**Found by** a model-made test of an attempt in bug-mount-kernel-limits.md, which had caused it.

**Symptom.** With a mount on one processor, unrelated programs there and another node's `ftruncate` stopped for 0.95 s.

**Cause.** The refresh of a size ran Go code under `SCHED_FIFO`. By inference, the runtime spun for a thread that it had preempted.

**Fix.** The thread gets nice -20 and the shortest slice instead. Its effect on the failed reads was not measured.

**Tests.** `TestRaisedPriorityIsNotRealTime`.
