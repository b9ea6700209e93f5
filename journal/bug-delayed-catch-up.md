# A delayed catch-up lets a second disk loss stop the cluster

**Found by** a model-made test of voters' restarts.

**Symptom.** One of three voters restarts twice within 30 s, last on an empty disk. Seconds later another restarts on an old or empty disk. Nothing is granted, although all voters run.

**Cause.** A catch-up causes an election, so the other voters delay a repeated one for up to 30 s. The first disk therefore stays empty, and two are stale at once.

**Still open.** Let 35 s pass after a voter's start before the next voter's disk is replaced.

**Tests.** `TestVoterCatchesUpAfterASecondRestart` is expected to fail.
