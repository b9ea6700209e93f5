# A stuck daemon did not learn of its death

**Found by** a model-made search for unreliable tests.

**Symptom.** `TestRunnerLearnsOfItsDeath` failed once: a member with a stuck event loop was removed, and kept running.

**Cause.** The death is sent once, and again only in the answer to a renewal. A stuck member sent none.

**Fix.** It sends a renewal without a member ID, which any release answers with the state and no lease.

**Cost.** None.

**Tests.** `TestStuckMemberLearnsOfADeathWhoseUpdateWasLost`.
