# Samba took `ENOLCK` for a granted lock

**Found by** a model-made reading of Samba's source, and a test with `smbd` 4.17.

**Symptom.** During a 3 s stall of the daemon, an SMB client got a lock at offset 2^31 that another node held.

**Cause.** Samba takes `ENOLCK` for a range beyond 31 bits for the limit of an old NFS server. It reports success for such a start, and shortens such a length.

**Fix.** Those ranges fail with `EIO`. All others keep `ENOLCK`, which SQLite treats as a busy database. `EAGAIN` would claim a holder that may not exist.

**Test.** `TestTryLockDuringASuspension`.
