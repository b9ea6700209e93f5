# `flock` on a FIFO had a holder on each node

**Found by** a model-made test.

**Symptom.** Two nodes held it exclusively, even with `--refuse-local-locks`, and no mount warned.

**Cause.** Linux opens and locks a FIFO without a FUSE request. [The filter](mount-local-locks.md) refused only directories, and the mount searched `/proc/locks` only while one was open.

**Fix.** The filter refuses locks on everything but regular files, and is now the default of each mount that can attach it. Without it, a mount that has seen a FIFO searches once a second, and warns.

**What remains.** Without root and the BPF security module, the lock is still local.

**Tests.** `test/guest/local-locks.sh` and `TestFIFOLockIsReported`.
