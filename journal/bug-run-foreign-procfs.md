# `run` stopped nothing in a PID namespace that has its parent's /proc

**Found by** model-made tests of the clients.

**Symptom.** Under `unshare --pid` without a new `/proc`, `run` reported that the command was stopped, but it wrote under the next holder's lock.

**Cause.** The process tree was read from a `/proc` with other process IDs.

**Fix.** `run` refuses to start if `NSpid` of `/proc/self/status` has more than one number.

**Cost.** Such a caller must mount `/proc`.

**Tests.** `TestProcfsOfOtherNamespaceIsRefused`.
