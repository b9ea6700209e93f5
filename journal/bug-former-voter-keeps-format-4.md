# A rollback fenced a former voter

**Found by** a model-made test of operators' procedures.

**Symptom.** A node that had been a substitute voter could not start the previous release, which refused format 4.

**Cause.** A former voter keeps its log until the next change, and that log had encrypted fence passwords.

**Fix.** Such a log is stored without the passwords, in format 3. A quorum of the remaining voters has later logs, so no catch-up adopts it.

**Cost.** If it is adopted after the loss of several disks, the fences of its members need `fence ack`.

**Tests.** `TestFormerVoterStoresTheFormatOfEarlierReleases`.
