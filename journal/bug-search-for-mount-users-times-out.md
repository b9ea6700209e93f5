# The search for a killed mount's users timed out (open)

**Found by** one run of the tests of internal/lockfs at a load of about 120.

**Symptom.** The search did not end within 16 s, so the node requested its own fence.

**Cause.** Not confirmed. `fusedev.scanProcesses` ends only after a pass over `/proc` that finds no new process.

**Fix.** None was tried. An earlier end must still find a descriptor that passes from a parent to a new child.

**Tests.** `TestMountKilledWithoutDaemonKeepsOtherLocks` and `TestMountAndDaemonKilledWhileFenceFails` failed in that run. They are not marked.
