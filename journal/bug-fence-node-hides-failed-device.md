# `fence node` reported success although the device had failed

**Found by** a model-made test of operators' procedures.

**Symptom.** For an idle node whose daemon was restarted at once, the command succeeded after 0.2 s without an error, so the test of the device
passed.

**Cause.** The new daemon's proof that no client runs ended the fence.

**Fix.** A fence that an operator has requested takes no such proof under `agent` fencing. The cause of death marks it, so that holds
after an election too. The first fix missed the command on the target itself, as a later model-made test found.

**Cost.** With a broken device, that node needs `fence ack` even after a reboot.

**Tests.** `TestRestartDoesNotCompleteAnOperatorsFence`, `TestRestartDoesNotCompleteTheFenceOfTheOperatorsOwnNode`.
