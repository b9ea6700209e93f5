# An NFS error above 511 hung its caller for good

**Found by** a model-made test that injected `ENOTSUPP`, which the NFS client returns for a server without hard links.

**Symptom.** `ln` never returned and survived `SIGKILL`, and its directory hung on that node.

**Cause.** The kernel rejects a FUSE reply with such an error, and keeps the request. The mount ignored the failure of its write.

**Fix.** Where replies are written, `ENOTSUPP` becomes `EOPNOTSUPP`, and the other internal errors `EIO`. It costs one comparison.

**Test.** `TestReplyHasNoInternalError`.
