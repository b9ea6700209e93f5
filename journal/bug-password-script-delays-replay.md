# A slow password script got a restarted node fenced

**Found by** a model-made test of the operator's procedures.

**Symptom.** While the store behind `password_script` took 7 s or was down, each restart lost the node's locks.

**Cause.** The start ran the script before it joined, for up to a minute.

**Fix.** If clients wait to replay, the script runs after the replay.

**Cost.** Such a start only logs a broken script. `serve --check` reports it beforehand.

**Test.** `TestSlowPasswordScriptDoesNotDelayTheReplay`.
