# The holder of a lost `flock` overwrote the next holder's data through a mapping

**Found by** a model-made test of the mount.

**Symptom.** After its node had lost the locks, the holder opened a file on the next mount, stored to a mapping, and got no error.

**Cause.** The guard examines the caller of a change. A store sends no request, and the caller of its writeback is whoever starts that.

**Fix.** Such a process cannot open a file for writing.

**Tests.** `TestHolderOfLostLockCannotWrite`.
