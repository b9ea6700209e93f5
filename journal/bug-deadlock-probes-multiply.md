# Deadlock probes multiplied without finding their cycle

**Found by** a model-made test of the engine.

**Symptom.** With 6 shared holders on each of 60 resources in a ring, no request failed in 60 s, and five daemons used three cores.

**Cause.** A request remembered only the last four searches that had passed it. With more at once, each followed every path.

**Fix.** Each node has one table of visits, with 32 entries for each probe that may wait. The test then takes 0.2 s.

**Cost.** A third of a percent of the cap, at most 2 MiB, while searches run.

**Tests.** `TestDeadlockOfLayersWithSharedHolders`.
