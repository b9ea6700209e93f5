# `close` succeeded after a failed writeback and a replacement of the mount

**Found by** a model-made test with a full source.

**Symptom.** Stores through a mapping were lost, another `close` consumed the kernel's error, and the mount was replaced. The program's own `close` then succeeded.

**Cause.** The handover omitted the handle's `writebackStatus`.

**Fix.** It passes that on, and the count of mapped holes. A release without these fields ignores them.

**Cost.** None.

**Test.** `TestHandoverKeepsWritebackError`.
