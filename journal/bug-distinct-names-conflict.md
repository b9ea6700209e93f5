# Names that differ in `.loftlock-root` conflicted

**Found by** a model-made review.

**Symptom.** A lock on `path/shot/scene` excluded one on `path/shot/.loftlock-root/scene`, as opaque names and as files of a mount.

**Cause.** The daemon removed that component at any depth, for clients of da295f6.

**Fix.** Those clients' path locks are [refused](bug-old-path-client-misses-locks.md), and the daemon takes every name as it is.

**Test.** `TestNameWithMountRootIsDistinct`.
