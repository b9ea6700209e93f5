# `run` got a stopped process of its job killed

**Found by** model-made tests of the clients.

**Symptom.** A job outlived its shell, and one of its other processes was stopped. At the command's exit that process died of SIGHUP.

**Cause.** The supervisor was the last parent of the job's process group in the session, so the command's exit orphaned the group.

**Fix.** The supervisor leaves the session when the shell exits. That orphans the group without an exit, and so without a signal.

**Tests.** `TestCommandExitSparesStoppedProcessAfterShellExit`.
