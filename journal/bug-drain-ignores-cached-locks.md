# A drain never asked for idle cached locks

**Found by** a model-made test of `lockcache`.

**Symptom.** A drain waited without end for an idle program, and SIGINT got its node fenced.

**Cause.** Only memory pressure started a reclaim, although the package promises one for a drain.

**Fix.** A draining node asks for all reclaimable locks, except those of a mount, which the running jobs need.

**Tests.** `TestDrainReclaimsIdleCachedLocks`.
