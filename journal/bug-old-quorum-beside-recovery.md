# Intact voters served beside a needless `recover`

**Found by** two model-made tests of operators' procedures.

**Symptom.** After `recover` on one of three intact voters, the other nodes started first and granted locks. The recovered voter then granted them again without a fence.

**Cause.** The other two voters were still a quorum. Their members adopted the new generation at its first message, and so became the witnesses that the recovered voter waited for.

**Fix.** A member keeps its generation until the new one has a coordinator. The recovered voter waits while it hears such a member, and `status` names them.

**Cost.** The operator must stop those daemons and their lock holders. That includes a suspended seed that was left running against the instructions, which used to exit by itself. A member of an earlier release does not refuse.

**Tests.** `TestRecoveredVoterWaitsForMembersOfEarlierGeneration`.
