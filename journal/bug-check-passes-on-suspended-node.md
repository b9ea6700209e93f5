# `serve --check` passed on a suspended node

**Found by** a model-made test of the operator's procedures.

**Symptom.** A node had been without a quorum for 8 s. The check passed, and the restart cost its clients their locks.

**Cause.** A client waits for the next daemon only until shortly after its lease, since it cannot know that no fence has begun. The check ignored the lease.

**Fix.** It fails on a suspended node with locks or requests.

**Cost.** None. A restart in spite of it still loses the locks.

**Test.** `TestServeCheckRefusesASuspendedNodeWithLocks`.
