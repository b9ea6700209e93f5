# Repeated assignments took a full node over its cap

**Found by** the simulator, in one of 3,000 seeds with restarts.

**Symptom.** A node with unmastered groups exceeded its cap of 1 MB by 1 KB. Its queue of orphans took 128 KB.

**Cause.** After each declined assignment, the directory both queued the group and assigned it again at once. The stale entries left the queue only at the pace of the recovery.

**Fix.** It queues the group only if it cannot assign it at once.

**Tests.** `TestRepeatedAssignmentsQueueNoDuplicates`.
