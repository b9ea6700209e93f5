# A worker with a reused member ID lost its locks in a failover

**Found by** a model-made test, which let 65,535 workers join and leave.

**Symptom.** A worker got the 16-bit ID of one that had been fenced. After one server's restart and another's crash, 10 of its 3,000 files had a second valid EX holder.

**Cause.** A directory entry kept dead users, and a copy for a new backup omitted them. The owner took the new worker for a listed user, and did not log it to the backup.
The rebuild after the failover then did not ask that worker.

The same mistake had three more forms:

- An ID was free again 65,535 joins after its *assignment*. A long-lived member's ID could thus be reused by the view after its removal, which a node may skip. This is from reading.
- A dead node's request stayed parked behind a silent node, and was later granted to the next member with its ID. The simulator showed it as leaked locks and endless waits.
- The purge spares copies that are out of service, and a rebuild can wait for a fence without limit. This is from reading.

**Options.** IDs of 32 bits do not fit the 28-byte records. A confirmation by every engine before a reuse would let one failing fence stop all joins.

**Fix.** The replicated state lists the removed members whose IDs the cycle would reach within 32,768, and the coordinator skips them. Each 4,096 IDs, every engine sweeps its
records. Both distances are counted in the view's `LastMemberID`, so skipped views do not matter.

The first sweep rebuilt every copy that was out of service with a dead member's lock. A simulated run then lost a value block, so a copy is now rebuilt only at its second sweep.

**Other counters,** by reading: lookup tokens are compared modulo 2³², and short ticks only pace hints. Internal requests take their IDs from the tokens, but are never found by them.
Session IDs come from a free list. Worker versions need 68 years to wrap at two changes a second, epochs are bounded by the clock, and the remaining counters have 64 bits.
The simulator now starts tokens and short ticks just below their limits.

**Cost.** One scan of the directory and one purge in 4,096 joins. The state has at most one more number for each member.

**Tests.** `TestWorkerWithReusedIDKeepsItsLockInAFailover`, `TestIDIsReusedLongAfterItsRemoval`, `TestSeedsWithWraparounds`.
