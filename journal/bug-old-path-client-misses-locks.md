# Old path clients were admitted, and missed locks

**Found by** a model-made test with the Python package of a0055ae.

**Symptom.** That client got EX on a hard link of a locked file, and below an exclusive tree lock. Those of da295f6 miss tree locks too.

**Cause.** The daemon refused only protocol version 3.

**Fix.** Before version 5, a request for a name that only path locks have is refused with the upgrade step, unless the connection has requested an intention lock.
The daemon no longer accepts a mount of a0055ae, or rewrites names for da295f6.

**Rejected.** Refusing versions 1, 2 and 4 in `Hello` would also refuse each correct client that cannot replay, which must offer at most version 2.

**What remains.** For a path whose directory is missing, a0055ae requests only the absolute path, which cannot be told from an opaque name.

**Test.** `TestPathLockWithoutIntentionIsRefused`.
