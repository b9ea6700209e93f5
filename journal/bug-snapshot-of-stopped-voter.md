# The snapshot of a stopped voter counted although another voter had seen its next start

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** In the simulator, such a snapshot and a lagging voter formed a majority and repeated an epoch.

**Cause.** The lagging voter had stored the claim of the later start. Only its disk ID was compared, which a snapshot shares.

**Fix.** A voter stores the term of its claim before it sends it. A claim with its disk ID and a higher term therefore shows a rollback, and the disk no longer counts. Without that write, a crash during a catch-up would look the same. If the lagging voter was off before that start, the case [stays open](bug-undetectable-restores.md).

**Cost.** A voter's start takes one more disk write.

**Tests.** `TestLaggingVoterExposesTheSnapshotOfAStoppedVoter`. `TestInterruptedCatchUpKeepsTheDiskTrusted` is the control.
