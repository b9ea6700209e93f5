# A broken link was never resolved while a voter was stopped

**Found by** a model-made review.

**Symptom.** With one of three voters stopped and a firewall rule on another, requests across that link waited without limit.

**Cause.** The detector spares a voter that the quorum needs until the group is whole, and a stopped voter was never replaced.

**Fix.** While such a verdict waits and a substitute exists, the stopped voter's vote passes on.

**Cost.** That voter gets its vote back only `failure_timeout` after its return.

**Tests.** `TestStoppedVoterDoesNotPostponeTheVerdictOnALink`.
