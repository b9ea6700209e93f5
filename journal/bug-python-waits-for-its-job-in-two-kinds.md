# A Python lock of two kinds waited for its own job

**Found by** a model-made test.

**Symptom.** Under `run --enforce FILE`, a `FileLock` on FILE in the kinds `open` and `write` timed out.

**Cause.** One request has one lockspace, so it used that of the job only if the job held every kind.

**Fix.** Such a name takes one request for each kind, each in its own lockspace.

**Test.** Python's `test_descendant_locks_more_kinds_than_its_job`.
