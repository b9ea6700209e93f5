# Releases of overlapping ranges stalled their master

**Found by** a model-made stress test.

**Symptom.** When two clients with 100,000 held and queued ranges disconnected, an unrelated lock of that master waited for up to a second.

**Cause.** Each release made one step of the queue's pass, even after the work budget was spent, and a frame has thousands of releases.

**Fix.** A queue that is already scheduled makes no step without budget.

**The rest.** The wait was still 290 to 400 ms, although no step took over 12 ms. A link's credit counts bytes, so thousands of range messages were in front of the unrelated request. Shorter searches for
queued ranges did not help the releases, and made the queueing slower. A range message now uses 1/512 of the credit, and the wait is 70 to 80 ms. The ranges are free about as soon as before.

**Tests.** `TestRequestWaitsBehindFewRangeMessages`, `TestReleasesOfOverlappingRangesTakeBoundedSteps`.
