# One of two rebooted voters was powered off

**Found by** a model-made review of [the rule for clones](bug-clone-passes-for-reboot.md).

**Symptom.** Two of three voters rebooted within their leases. In 6 of 40 runs with five real daemons, the agent then powered one off.

**Cause.** A new coordinator decides at its start whether the quorum was lost. It counted a voter from which it had no Raft message yet as one that had kept running.

**Fix.** The claim of that voter's catch-up also shows its restart. None of 60 runs fenced a node.

**Cost.** None.

**Tests.** `TestQuickRebootOfNeededVotersWithOneLateVoteFencesNobody`.
