# Waiting path locks on two links blocked a shared flock

**Found by** a model-made test of the clients.

**Symptom.** A job had a shared `flock` on a file with two links, and an exclusive `run` waited on each link. The job's second shared `flock` was never granted, so all three waited forever.

**Cause.** The second `run` held its own path and waited for the path of the first. The mount excused only a path's holder that waited for the `flock` resource itself.

**Fix.** It also excuses one that waits for another name of the file, but only while another owner has a shared `flock`. Without that condition, a process with one granted and one waiting path lock could lose its exclusion.

**Tests.** `TestFlockBesidePathLocks/WaitingLinks`.
