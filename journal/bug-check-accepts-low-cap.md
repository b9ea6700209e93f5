# `serve --check` accepted a cap that could not hold the replay

**Found by** a model-made test of the operator's procedures.

**Symptom.** The log advised a restart for a much lower `memory_cap`, the check passed, and the restart got the node fenced. In two runs the replay still continued after 30 and 70 s.

**Cause.** The check did not compare the cap with the running daemon's locks or the number of members.

**Fix.** It now does, and the log refers to it. A restart in spite of the check still fails as before.

**Cost.** The check asks the cluster for its status.

**Test.** `TestServeCheckRefusesACapThatCannotHoldTheReplay`.
