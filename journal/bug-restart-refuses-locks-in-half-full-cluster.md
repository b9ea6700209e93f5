# A rolling restart refused locks in a cluster that was 47% full

**Found by** a model-made test of restarts.

**Symptom.** On three nodes, the two others refused new locks for about a second after each restart.

**Cause.** They rebuild the restarted node's groups, which took them from 47% to 62% of their caps, above the admission watermark of 58%. No automatic migration started for a second after a view.

**Fix.** A node above that watermark sheds groups at once. The refusals now last 0.05 to 0.25 s. They have a retry hint and are the reserve's purpose: the successor cannot take the groups before its own locks are replayed.

**Tests.** `TestGroupsReturnPromptlyAfterARestart`.
