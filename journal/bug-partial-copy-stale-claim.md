# A restart granted PR beside a held EX

**Found by** a model-made test of restarts.

**Symptom.** After one SIGTERM restart, another node got PR on a file that a client of the restarted node held in EX. That client's replay failed, and its node was fenced.

**Cause.** A partial copy granted shared locks outside the predecessor's claim. That claim no longer held once the group had used a value block, since the master then stops
widening it, or once the replay had made a new seal, which moves files between fragments.

**Fix.** A partial copy that awaits a replaced member takes only replays (`master.canServePartially`), and the directory drops the claim of an orphan.

**Cost.** Shared requests in a restarting node's groups wait for its replay, as the others did.

**Tests.** The simulator's scripts `restart_with_stale_claim` and `restart_seal_after_takeover`.
