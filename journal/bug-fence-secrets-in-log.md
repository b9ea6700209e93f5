# Fence passwords reached the log and `status`

**Found by** a model-made stress test.

**Symptom.** A verbose agent's failure showed the output of `password_script`, or a password with an apostrophe.

**Cause.** Only the literal values of parameters were redacted.

**Fix.** Only the error lines of a verbose agent are quoted. A script's output and the quoted forms of each secret are redacted too.

A `password` parameter is still stored on the voters' disks, with mode 0600. Any voter may have to fence a node that can no longer send it, and a key for encrypting it would be on the same machine. `password_script` stores nothing.

**Cost.** A failed attempt runs the script once more.

**Tests.** `TestScriptedAndQuotedSecretsAreRedacted`. `TestKnownIssues/fence_password_on_the_disks` is expected to fail.
