# `F_GETLK` reported the lock of a closed file during a stall

**Found by** a model-made check of clients' requests across restarts.

**Symptom.** An OFD lock was reported 2 s after its release had returned, while the holder's daemon was stopped.

**Cause.** The close barrier's timeout counted as a conflict. But a node that stalls between a FLUSH and its RELEASE keeps the lock of a closed file.

**Fix.** `F_GETLK` waits for the barrier, and a try-lock fails with `ENOLCK`.

**Cost.** A try-lock also gets `ENOLCK` instead of `EAGAIN` if the stalled holder has closed only a duplicate.

**Tests.** `TestClosedFileOfAFrozenMountIsNoConflict`.
