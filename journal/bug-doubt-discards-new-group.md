# A group of a briefly demoted master was never served again

**Found by** seed 9,103,863 of `TestSeedsWithRestarts`, in a run of new seeds.

**Symptom.** Every lookup of one group bounced between its directory and its master, for 10 minutes without a fault.

**Cause.** The master had been demoted and had skipped views, so it doubted all copies from before the epoch to which it jumped. The shard's new owner had inherited the shard, and created a group there
in an epoch before that one. The master accepted the group, then discarded it when it reported. The owner expects no report of a group that it has assigned, so the entry kept its master.

**Fix.** A doubt covers only the copies of earlier terms. The present directory announces each of its takeovers with `Superseded`.

**Test.** `TestDoubtSparesTheCopiesOfThePresentDirectory`. With only this change, the seed passes.
