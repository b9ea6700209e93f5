# A delayed catch-up lets a second disk loss stop the cluster

**Found by** a model-made test of voters' restarts.

**Symptom.** One of three voters restarts twice within 30 s, last on an empty disk. Seconds later another restarts on an old or empty disk. Nothing is granted, although all voters run.

**Cause.** A catch-up causes an election, so the other voters delay a repeated one for up to 30 s. The first disk therefore stays empty, and two are stale at once.

**Fix.** A repeated restart no longer delays the catch-up of a disk that may be stale. Another node's due fence agent still does.

**Cost.** A voter that loses power repeatedly causes an election at each start.

**Tests.** `TestVoterCatchesUpAfterASecondRestart`.
