# Repeated assignments took a full node over its cap

**Found by** the simulator, in one of 3,000 seeds with restarts.

**Symptom.** A node with unmastered groups exceeded its cap of 1 MB by 1 KB. Its queue of orphans took 128 KB.

**Cause.** After each declined assignment, the directory both queued the group and assigned it again at once. The stale entries left the queue only at the pace of the recovery.

**Fix.** It queues the group only if it cannot assign it at once.

Seed 3,006,956 then exceeded a cap by 10 KB in the same way, through lookups that had a group assigned out of turn during a stalled replay. A flag now keeps a queued group from being queued again.

**Tests.** `TestRepeatedAssignmentsQueueNoDuplicates`.
