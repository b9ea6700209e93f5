# A signal or a drain before the join got a restarted node fenced

**Found by** model-made tests of restarts and of operators' procedures.

**Symptom.** SIGTERM, SIGINT or `drain` between a restarted daemon's start and its join killed the node's jobs. A healthy peer could be declared dead too.

**Cause.** Only an active replay postponed a stop. Before the join the daemon had no engine, counted as drained and refused every lease, but was still admitted as the successor.

**Fix.** All three wait while a replay is active or may still begin. After a signal, a daemon that has not joined within `failure_timeout` exits. Exiting at once would race with its
admission. A drain no longer refuses the replays themselves, and can be canceled while it waits. SIGTERM also waits until the daemon may have a successor, since four
planned restarts in quick succession had counted as a crash loop.

**Cost.** Such a stop takes as long as the replay, or up to a second more.

**Tests.** `TestStopBeforeTheJoinWaitsForTheReplay`, `TestQuickPlannedRestartsAreNoCrashLoop`.
