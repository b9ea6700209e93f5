# The interim process replaced the new mount, and then unmounted it

**Found by** a model-made test of the mount.

**Symptom.** After `kill PID; loftlock mount ...` beside a bind mount, the new process exited with status 0. Ten seconds later, files went to the local disk.

**Cause.** The old process started an interim process, and passed the mount to whichever process connected first. If that was the operator's, the
interim process then replaced it in turn.

**Fix.** An interim process names its parent, and every other process refuses it. The parent kills it after a handover to another process. A new process
whose predecessor exits before it answers starts again, instead of failing with `EOF`.

**Tests.** `TestInterimProcessReplacesOnlyItsParent`.
