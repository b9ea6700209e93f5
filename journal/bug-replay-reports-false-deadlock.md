# A replay failed requests for several kinds as deadlocks

**Found by** a model-made test of the core.

**Symptom.** After one crash of the only user of a directory of 3,000 files, about 100 waiting `LockFile` requests failed with `ErrDeadlock`, or without an owner were passed by later tickets.

**Cause.** The new seal sent their files to children without records. Waiters were replayed by ticket, so an earlier waiter for the first kind was granted it before the request that held it and waited for the second.

**Fix.** The waiters for the last kind are replayed first. Those of one resource stay in the order of their tickets.

**Tests.** The script `restart_several_kinds_in_new_child`.
