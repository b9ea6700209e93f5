# Restarts broke the order of combined waiters

**Found by** model-made tests that checked recorded histories across restarts.

**Symptom.** After two overlapping restarts, or one behind more than 2,048 waiters, shared waiters passed earlier writers or got new tickets.

**Cause.** A master knows only the carrier of combined requests, and puts each replayed member beside it. In another node's partial copy, the member was missing from the waiters that
the rebuild sorts. The search for the carrier also gave up after 2,048 waiters, which then counted as proof of a grant.

**Fix.** Every partial copy adds a replayed waiter to its sort. The search has no limit: it continues from its last position in a later step, and the replay is repeated until it has ended.

**Tests.** The simulator's script `overlapping_restarts_combined_waiters`; `TestRestartKeepsCombinedWaitersInLongQueue`.
