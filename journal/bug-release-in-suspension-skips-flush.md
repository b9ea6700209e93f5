# `run` skipped its flush and its path check in a suspension

**Found by** a model-made review, and shown with two NFS clients in a guest.

**Symptom.** If the command exited while the node was suspended, `run` exited with 0. The next holder read old data, or a retargeted link went unreported.

**Cause.** `run` canceled the whole release to avoid the wait for its confirmation, and its 10 s limit also covered the flush. `pathlock` skipped the flush and the
check unless the lock was valid, and did not say so. Python skipped the check too.

**Fix.** A flush waits for the lease, or fails with `ErrFlush`. A release checks the path unless the lock is lost. `run` limits only the wait for the confirmation.
It does not wait for the lease if it has killed the command itself.

**Cost.** On a network file system, `run` exits only after the suspension, or a signal.

**Tests.** `TestFlushWaitsForLeaseOrFails`, `TestChangedPathIsReportedInSuspension` and Python's `test_retargeted_link_is_reported_by_release_in_suspension`.
