# A converted FileLock did not cover a file that was created after its grant

**Found by** a model-made test of the clients in this round.

**Symptom.** A `FileLock` in NL or PR was converted to EX after its file had been created or replaced. `flock` on a mount was granted beside it.

**Cause.** The conversion changed only the names from the time of the grant, which lack the new inode.

**Fix.** A conversion to a stronger mode resolves the path again, and locks the new names. If that fails, it releases them and keeps the old mode.

**Cost.** One resolution for each such conversion.

**Tests.** `test_conversion_locks_file_that_was_created_after_grant`.
