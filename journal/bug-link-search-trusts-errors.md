# The search for hard links took an unreadable path for another file

**Found by** a model-made test of the clients in this round.

**Symptom.** A file was created under a lock in a private directory and linked into a public one. Another user got EX on the link.

**Cause.** `lstat` of the locked path failed with `EACCES`, which counted as "not a link". So did a path that none of the caller's mounts shows.

**Fix.** A locked path that cannot be examined counts as a link, so the caller also takes its name. A model-made test of the first version found that a job then waited for ever for its own enclosing `run`, and for
every unrelated job. So this applies only to a lock that is older than the file's change time, within 10 s, and is not an enclosing one. The wait ends with an error after 10 s.
A second test got past both conditions: a replay restarts a lock's age, and grants of different names can have equal sequence numbers. So a replayed lock counts as old, and an enclosing one is identified by its name too.

**Cost.** A lock on a recently linked file can be refused because of an unrelated, older lock whose path its caller cannot examine. After that holder's daemon has restarted, this applies to any file with several links.

**Tests.** `TestLinkToHiddenPathAfterRestart`, `TestUnrelatedHiddenPathCausesNoDeadlock`, `testLinkToInaccessiblePath` and `testLinkToHiddenPath` in pathlock, and Python's `test_caller_with_other_mounts_conflicts` and `test_wait_for_path_that_cannot_be_examined_is_bounded`.
