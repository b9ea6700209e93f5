# Redirected replays kept a master busy with a long key

**Found by** the simulator, in one of 103,000 new seeds: 1,000,754 of `TestSeedsWithRestarts`.

**Symptom.** A successor accessed 1,285,844 records without input, just above the simulator's bound for a node that spins. The work was finite, and no answer was wrong.

**Cause.** A full fragment read its whole key, here 3,000 bytes, to find its depth for each of 4,594 redirections.

**Fix.** The master remembers the depth of the last such fragment.

**Tests.** `TestRedirectionsDoNotReadTheKey`.
