# A restart granted the node's held locks to others

**Found by** a model-made test of restarts.

**Symptom.** After two stalls, with a higher cap, or beside a drain, a restart gave other nodes EX on locks that the node's clients held. Their replay failed, and the node was fenced.

**Cause.** A witness handed over a certificate for every shard that moved in the view of a succession. A certificate lists only the groups that its sender masters, so for a healthy
node's shard it hid nothing of the predecessor's, and the new directory created those groups empty. The groups of a master that left in the same view were missed in the same way.

**Fix.** A certificate counts only for a shard of the witnessed node, and only in the next view if that removes nobody (`recovery.dropInvalidCertificates`).

**Cost.** First uses in the other shards that move with a succession wait for the replay.

**Tests.** The simulator's scripts `restart_moves_other_shard` and `restart_beside_removal`.
