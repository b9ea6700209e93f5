# The timeout of a conversion between PR and CW released the lock

**Found.** A model-made test of the clients found it. A conversion with a timeout of 300 ms, during a 1 s stall of the master,
ended with `ErrLockLost`. In Python, a path lock whose conversion succeeded for only some names was released too.

**Cause.** Both clients assumed that a late or partial grant could not be undone. That has been untrue since the daemon holds PW
for them.

**Fix.** A late grant is converted back down. Python keeps PW on each name of a path until all are granted, and only then ends the
old mode.

**Cost.** None measured.

**Test.** `TestAbandonedConversionFromPRToCWKeepsLock`, `test_late_grants_are_undone` and
`test_conversion_from_pr_to_cw_that_fails_partway_keeps_lock` failed without the fix. The first two replace assertions that the
lock is lost.
