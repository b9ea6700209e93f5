# A scan made a mount's replacement fail

**Found by** a model-made test of the mount.

**Symptom.** With `--max-cached-files 20`, the new process failed with "still busy after 10s".

**Cause.** The eviction of a directory that is in use takes up to 1 s, and the scan started further ones between the attempts to freeze.

**Fix.** A handover suspends evictions.

**Cost.** The cache can exceed its limit by the files of those 10 s.

**Tests.** `TestHandoverDuringEvictions`.
