# A delayed catch-up lets a second disk loss stop the cluster

**Found by** a model-made test of voters' restarts.

**Symptom.** One of three voters restarts twice within 30 s, last on an empty disk. Seconds later another restarts on an old or empty disk. Nothing is granted, although all voters run.

**Cause.** A catch-up causes an election, so the other voters delay a repeated one for up to 30 s. The first disk therefore stays empty, and two are stale at once.

**Fix.** Neither a repeated restart nor another node's due fence agent delays the catch-up of a disk that may be stale. Only its fourth start in a row waits, each within 30 s of the last, because endless elections would cancel every post-fence command.

**Cost.** A voter that loses power repeatedly causes up to three elections in 30 s instead of one.

**Tests.** `TestVoterCatchesUpAfterASecondRestart`, `TestVoterCatchesUpBesideAFailingFence`, `TestRestartLoopOnStaleDiskDelaysNoFence`.
