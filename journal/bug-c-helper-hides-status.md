# The C library's helper hid `run`'s status 76

**Found by** a model-made test.

**Symptom.** `run` exited with 0 after a changed path if its command was a C host that exited without `loftlock_close`.

**Cause.** The helper exits just after its host. `run` took it for a background descendant, and reported the command's status before the release.

**Fix.** While only helpers remain, `run` waits for them, for at most a minute.

**What remains.** Beside a real background descendant, `run` has exited before the release, as flock(1) has.

**Test.** `TestStatusWaitsForHelperOfCLibrary`.
