# `serve --check` accepted a cap that could not hold the replay

**Found by** a model-made test of the operator's procedures.

**Symptom.** The log advised a restart for a much lower `memory_cap`, the check passed, and the restart got the node fenced. In two runs the replay still continued after 30 and 70 s.

**Cause.** The check did not compare the cap with the running daemon's locks or the number of members.

**Fix.** It now does, and the log refers to it.
A restart in spite of the check, or a crash after the file was edited, keeps the previous cap and logs an error, as a refused reload does. Each daemon writes the check's arguments to `<socket>.memory`.
Refusing to start would have lost the locks too. Why those replays made progress for so long was not investigated.

**Cost.** The check asks the cluster for its status. The file is replaced at an exit, and at a renewal if the locks' memory has changed by a sixteenth, so after a crash it can be that much or a second out of date.
The previous daemon must be of this release.

**Tests.** `TestServeCheckRefusesACapThatCannotHoldTheReplay`, `TestRestartWithTooLowACapKeepsThePreviousOne`.
