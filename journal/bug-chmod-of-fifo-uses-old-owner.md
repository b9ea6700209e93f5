# The new owner of an open FIFO could not change its mode

**Found by** a model-made reading of the journal.

**Symptom.** After another node's `chown`, `fchmod` failed with `EPERM` until the next `stat`.

**Cause.** `setattr_prepare` uses the cached owner. The kernel opens a FIFO without a request, so the mount did not publish the owner as it does for open files.

**Fix.** A mount watches each FIFO that its kernel has looked up, as it does a directory. A `chown` returns once each watcher's kernel has the owner.

**Cost.** One lock for each such FIFO. It gives way to a lack of memory, and the old error is then possible until the next lookup.

**Tests.** `TestChmodOfFIFOAfterRemoteChown`; `TestKernelLimit/ChmodThroughPathDescriptor` for `O_PATH`, which would need a lock for each cached file.
