# A lock on a hard-linked file waited for an unrelated enforced tree

**Found by** a model-made test with two users.

**Symptom.** A user who is no operator could not lock a file with two links while another user held an enforced tree lock elsewhere, and a path lock below it.

**Cause.** The search for links reads the directories of concealed paths, and its `open` waited for the enforced lock.

**Fix.** It opens them with `O_APPEND` and `O_DSYNC`, which a mount answers beside any lock.

**Tests.** `TestLinkSearchReadsEnforcedDirectory` and Python's `test_search_for_links_reads_enforced_directory`.
