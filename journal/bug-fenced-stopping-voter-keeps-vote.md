# A voter that was fenced during its stop kept its vote

**Found by** a model-made reading of the code, and reproduced with daemons.

**Symptom.** A voter got SIGINT while a holder kept running, and was powered off by its fence. No substitute was appointed, so the cluster could not tolerate the failure of another voter.

**Cause.** A voter counts as stopped from the start of its drain, and a stopped voter never counted as failed.

**Fix.** That exemption ends if the node's latest member is declared dead.

**Cost.** As after any death, the next start of the whole cluster needs a majority of the new voters.

**Tests.** `TestVoterThatIsFencedDuringItsStopLosesItsVote`.
