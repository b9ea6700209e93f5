# A node stayed a user of a group that had moved

**Found by** a model-made test of the engine.

**Symptom.** A group that a paused node mastered, and had last used 30 s before, waited for its fence.

**Cause.** A node without a lock is not told of a move, so its `Forget` named an old generation, which the directory ignored.

**Fix.** A node that has no other group with the hash forgets every generation.

**Cost.** A directory of the previous release ignores that message, so during an upgrade more recoveries can wait for a silent node.

**Tests.** The script `takeover_from_former_user`.
