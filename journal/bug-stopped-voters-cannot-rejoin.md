# Stopped voters could not rejoin for a minute after a fence

**Found by** a model-made test of operators' procedures.

**Symptom.** The cluster stayed suspended for 56 s.

**Cause.** Their joins waited for a recovery, which suspended members cannot report as finished.

**Fix.** Joins do not wait for a recovery while the cluster is suspended.

**Tests.** `TestStoppedVotersRejoinSoonAfterAFence`.
