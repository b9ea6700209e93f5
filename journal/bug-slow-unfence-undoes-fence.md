# A successor's slow unfencing undid its node's fence

**Found by** a model-made test of [the successor's unfencing](bug-successor-skips-unfencing.md).

**Symptom.** A registration that took 10 s, on a node that was cut off meanwhile, took effect after the fence and stayed.

**Cause.** The action had no bound, and was undone only when the daemon stopped, which one that is cut off never does. `fence_scsi` also refuses `off`
for its own key.

**Fix.** The daemon confirms its membership throughout the action. At the first failure, after a third of `failure_timeout`, it kills the action and
removes the key itself.
The agent's watchdog kills it if the daemon itself stalls for that long.

**Cost.** A command that the kernel has already sent can still arrive after the removal. No host can withdraw it.

**Tests.** `TestRestoreAccessEndsASlowActionWithTheMembership`, `TestUnfencingEndsWhileItsDaemonIsStopped`.
