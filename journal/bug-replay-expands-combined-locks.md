# A rolling restart expanded combined locks until a node was fenced

**Found by** a model-made test of the engine.

**Symptom.** Ten nodes held 30,000 shared locks each on one resource. Each restart added 11% of a cap to its group, and the seventh replay found no memory.

**Cause.** A master admits one carrier for up to 64 locks, and a replay makes each of them a lock there.

**Fix.** A node has at most its share of half a group limit in members, the bound that delegated locks have. Further requests are not combined.

**Cost.** On 96 nodes with caps of 1.5 GB, a node stops combining while it has about 11,000 combined locks.

**Tests.** `TestReplayOfCombinedLocksKeepsGroupNearItsSize`.

**Open.** The limit does not apply to the locks that a daemon of 23c630f has combined. In a model-made review, a rolling upgrade of a full cluster with 200,000 such locks on one resource fenced a node,
as did restarts within 23c630f. Those locks must be released before the upgrade.
