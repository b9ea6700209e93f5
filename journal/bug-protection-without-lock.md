# A node's requests for a group were never answered

**Found by** a model-made review.

**Symptom.** After a link outage of 2 s, a writer's disconnection and a move of its group, every request of that node for the group waited without end.

**Cause.** A stored value block holds back the group's requests until the directory knows of it. That wait outlived the last lock. A node without a lock is not told of a move, so it
ignored each answer for its later generation.

**Fix.** The wait counts its locks, and ends with the last (`requester/protection.go`).

**Tests.** The simulator's script `protection_without_lock`.
