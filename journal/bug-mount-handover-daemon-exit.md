# A daemon's exit during a mount's handover lost the node's locks

**Found by** a model-made review of the journal.

**Symptom.** The daemon was killed after it had recorded the successor, and before it had confirmed that. The next daemon refused the replay, and the node was fenced.

**Cause.** The confirmation decides which process continues, and no record can be written atomically with it.

**Fix.** Both processes are recorded until the confirmation is sent. The one that does not continue exits, and the next daemon keeps the record of the other.

**Cost.** A daemon that finds both processes running waits up to 2 s for one to exit.

**Tests.** `TestRestartDuringMountHandover`.
