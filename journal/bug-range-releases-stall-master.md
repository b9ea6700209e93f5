# Releases of overlapping ranges stalled their master

**Found by** a model-made stress test.

**Symptom.** When two clients with 100,000 held and queued ranges disconnected, an unrelated lock of that master waited for up to a second.

**Cause.** Each release made one step of the queue's pass, even after the work budget was spent, and a frame has thousands of releases.

**Fix.** A queue that is already scheduled makes no step without budget.

**Tests.** `TestReleasesOfOverlappingRangesTakeBoundedSteps`.
