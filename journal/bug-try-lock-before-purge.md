# A try-lock failed on a lock whose release a restart had confirmed

**Found by** a model-made test of restarts.

**Symptom.** For up to 44 ms after `Unlock` had returned across a restart, a try-lock of that byte range, or a try-conversion, failed.

**Cause.** A master releases a removed member's locks in a background pass. Ahead of that pass it purged a resource only up to its first lock of a live node.

**Fix.** During a pass, a try-lock or a conversion first purges its whole resource, or waits if that takes more than one step (`master.purgeBlockers`).

**Tests.** The simulator's script `try_before_purge`.
