# The watchdog of a replaced mount aborted the connection of its successor

**Found by** a model-made test of the mount.

**Symptom.** One second after a replacement, every call failed with `ENOTCONN`, if the old process was reaped at that moment.

**Cause.** The watchdog read the status twice, for the state and for the number of threads. A status that had vanished in between counted as several threads.

**Fix.** It reads the status once. A handover also ends the watchdog.

**Tests.** `TestWatchdogIgnoresReapedProcess`.
