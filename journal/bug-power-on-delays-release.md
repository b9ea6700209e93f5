# A node that did not power on kept its locks

**Found by** a model-made test of operators' procedures.

**Symptom.** With `action = "reboot"` and `fence_ipmilan`, the locks of a machine that stayed off were released after 52 s.

**Cause.** The fence waited for the action `on`, whose result it discards.

**Fix.** It waits at most 5 s. The agent then continues until its timeout or the exit of the daemon. The release took 11 s.

**Cost.** A node can rejoin while `on` runs. If the coordinator exits during a slow `on`, nobody repeats it.

**Tests.** `TestHungPowerOnDoesNotDelayTheFence`.
