# Recurring elections kept a slow fence from finishing

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** With an election each second, a 4 s agent never finished.

**Cause.** A coordinator killed its agents at the end of its term.

**Fix.** An agent runs on while its node has a lease, and the node reports the result in its renewals. The new coordinator waits 3 s before it starts its own.

**Cost.** After an election, two agents can run against one node, as the manual has always allowed.

**Tests.** `TestSlowFenceOutlastsRecurringElections`.
