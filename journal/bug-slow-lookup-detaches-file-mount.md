# A slow `stat` let another node's `chgrp` detach a mount on a file

**Found by** a model-made test with a `stat` loop at nice 19 on a busy core.

**Symptom.** A private file was mounted over a shared one. After the `chgrp`, the next write replaced the shared file.

**Cause.** If the receiver of a lookup had not run within 250 ms, the mount dropped the entry instead of expiring it, which detaches each mount on it. Before Linux 6.2 it always did.

**Fix.** Before it drops an entry, the mount searches the mount tables of all processes for its name. If it finds it, it waits for the receiver, or before Linux 6.2 for the entry's timeout.
Waiting in every case was rejected, since the receiver may wait for a page that the renaming program has locked.

**Cost.** The search reads `/proc` once for each such revocation, which before Linux 6.2 is each conflict on a cached entry. That was not timed. A mount namespace without a process is not searched.

**Test.** `TestEntryOfBlockedLookup/MountOnFile`.
