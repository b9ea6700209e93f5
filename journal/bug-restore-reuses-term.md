# A restored only voter reused a Raft term

**Found by** seed 3522 of `TestRandomFaultsFromOneVoter`.

**Symptom.** Two incarnations led the same term, so the witnesses could not have ordered their histories.

**Cause.** A restart stores a term 1,024 above the known ones before it sends that reservation. If it ends there, the next daemon can serve alone in that term, which no witness has. A restore then computed the same term.

**Fix.** A disk without a valid stamp adds 2^20 more. Such a disk never serves alone, so that margin exceeds 1,024 interrupted reservations.

**Cost.** None.

**Tests.** `TestRestoredOnlyVoterResumesAboveUnwitnessedTerms`.
