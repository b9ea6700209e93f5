# A replay that waited for another node's fence got its own node fenced

**Found by** model-made tests of membership and of operators' procedures.

**Symptom.** With `demotion = false`, or where no demotion is possible, a node that restarted beside a dead one requested its own fence after 18 s.

**Cause.** The timeout of a stalled replay paused only for a demoted member.

**Fix.** It also pauses while any peer leaves a message unanswered, and a replay that has stalled for `failure_timeout` probes every peer. It no longer runs once the
masters have adopted all locks, since the rest depends only on the coordinator.

**Test.** `TestReplayWaitsForTheFenceOfANodeThatIsNotDemoted`.
