# A `flock` without a holder stayed after SIGKILL to the mount

**Found by** a model-made test of the mount.

**Symptom.** In about 1 of 12 kills under load, the lock of a closed file stayed until every file of the old mount was closed.

**Cause.** The process had read the RELEASE. The kernel ended that request with the process's descriptor, so the daemon's clone never saw it.

**Fix.** From Linux 6.9 the daemon gets a duplicate instead of a clone, and has the unanswered requests queued again with `FUSE_NOTIFY_RESEND`.

Earlier kernels lack that message, so the bug remains there. A search of `/proc` would find the close, but would also release the valid lock of a
descriptor that is in a socket's queue or registered with io_uring.

**Tests.** `TestCloseThatAKilledMountHasRead`.
