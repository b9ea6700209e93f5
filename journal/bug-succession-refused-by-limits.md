# The epoch limit or the least cap refused a succession

**Found by** a model-made test of operators' procedures.

**Symptom.** With a `failure_timeout` of 2 s or less, a restart soon after a power loss was fenced. Beside a node with the least cap, every restart lost its locks.

**Cause.** The predecessor's timeout ran while the successor waited up to 2 s for an epoch. The check of the caps counted a successor as one more member.

**Fix.** The timeout stands while a verified successor waits for an epoch. A successor counts as the member that it replaces.

**Tests.** `TestSuccessorOutlastsTheWaitForAnEpoch`, `TestLeastCapPermitsASuccession`.
