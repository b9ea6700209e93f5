# After `chown` or `chmod` of the data directory, a restart lost the node's locks

**Found by** a model-made test of operators' procedures.

**Symptom.** The next daemon refused every replay, and the machine could be powered off.

**Cause.** A foreign change time is the only sign of a file that was restored in place, and `chown` leaves the same sign.

**Fix.** The running daemon knows the true content. Twice a second, and on SIGTERM, it writes the registry and the database again if they would pass
for copies. The test for a copy is unchanged.

**Cost.** Three calls of `stat` in each 0.5 s. A change while no daemon runs, or in the last 0.5 s before a crash, still counts as a restore: nothing
distinguishes the two.

**Tests.** `TestRestartAfterChmodKeepsLocks`.
