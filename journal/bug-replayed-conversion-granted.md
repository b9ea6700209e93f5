# A replayed conversion returned EX beside another holder

**Found by** a model-made test of restarts.

**Symptom.** A conversion that waited during a restart succeeded although other clients still held the resource. Nobody was told.

**Cause.** If the copy had the held lock but not its conversion, as in a new child fragment or after a deadlock's failure, the master took the lock for granted without comparing its mode.

**Fix.** An adopted lock counts as granted only if its mode covers the request. In a child the conversion is queued with its old ticket; elsewhere it is repeated as a new one.
The requester also checks the mode of each grant: see [bug-request-answered-twice.md](bug-request-answered-twice.md).

**Tests.** The simulator's scripts `restart_conversion_in_child` and `restart_conversion_of_deadlock_victim`.
