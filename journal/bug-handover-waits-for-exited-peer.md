# A planned restart waited for an exited peer, or not at all for two silent ones

**Found by** model-made tests of [the earlier fix](bug-handover-outlasts-restart.md).

**Symptom.** With value blocks, a daemon that got SIGTERM after a peer had exited ran until that peer was fenced. Beside two silent members it exited at once, and a quarter of its value blocks became invalid.

**Cause.** The handover waited without a limit for exactly one silent member, demoted or not, and never for more. A migration whose directory had exited also never ended.

**Fix.** It waits for any number of silent members, but only if it had to skip a group, and only for a third of `failure_timeout` from the start of the longest silence. It also ends once the node has
less than half of that timeout left of its lease. Daemons that are stopped in turn thus share one wait. A stalled pass probes all members, so that the next offers nothing to a silent one.

**Cost.** A value block whose group still needs a silent member after about 2.5 s becomes invalid. Waiting longer would risk that member's locks.

**Tests.** `TestHandoverDoesNotWaitForExitedPeers`, `TestHandoverWaitsOnlyFromTheStartOfASilence`, `TestHandoverOutlastsTwoSilentDirectories`.
