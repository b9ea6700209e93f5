# A `flock` under `run --close --enforce` had a second holder

**Found by** a model-made test.

**Symptom.** The command started a background process that took `flock` on the enforced file, and exited. Other nodes then got the file beside that process.

**Cause.** A mount grants such a `flock` in the job's own lockspace if the holder's command name starts with `run:`, since that holder outlasts its descendants. The supervisor had the same name with `--close`.

**Fix.** With `--close` its name starts with `run-o:`, so the `flock` conflicts as documented.

**Test.** `TestJobCanFlockItsEnforcedFile`.
