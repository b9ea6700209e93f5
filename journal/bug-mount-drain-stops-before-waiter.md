# A drain stopped the mount before a job for which it waited

**Found by** a model-made review of earlier reports.

**Symptom.** A queued `run` got its lock after the mount had stopped, and failed with `ENOTCONN`.

**Cause.** The drain waited for waiters, but only holders kept the mount running.

**Fix.** Waiters do too.

**Tests.** `TestDrainKeepsTheMountForAWaiter`.
