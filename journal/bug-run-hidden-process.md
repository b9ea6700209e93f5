# `run` never stopped a command that /proc hides

**Found by** a model-made test of the clients in this round.

**Symptom.** With `hidepid=2`, a command that is not dumpable, such as an execute-only program, kept writing under the next holder's lock.

**Cause.** Its status could not be read, so it counted as a process that had just exited, and the pass was repeated for ever.

**Fix.** A listed child that can be signaled is stopped although it is hidden, and a scan of `/proc` finds its visible children. A hidden child of a hidden process cannot be listed (bug-run-descendants-unstoppable.md).

**Tests.** `TestHiddenCommandStops`.
