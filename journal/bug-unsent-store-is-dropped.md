# An unlock after its master's crash lost its value block

**Found by** a model-made test of restarts.

**Symptom.** A healthy node stored a value block by an unlock while the master had no daemon. The unlock was confirmed, and the block read as invalid.

**Cause.** A rebuild left out every lock that was being released, and took a value only from a mode that excludes writers. The old master might have applied the release and a later store.

**Fix.** The requester notes where a store's first message is in its link. If the master is replaced or fenced before any connection has carried that message, no other writer can have followed,
and the rebuild collects the lock as a writer's, with its value (`requester/unsentstore.go`). The same holds for a store that waited for credit or for a master.
The connection to a machine without power stays open, so a store is also held back while its master has left an earlier request unanswered for 0.3 s.

**Open.** A store that was written to a connection may have been overwritten, and still reads as invalid. That covers the milliseconds until a killed daemon's connection ends, and a store for a
machine without power that this node does not suspect yet. `TestUnlockDuringCrashOfMasterKeepsValue`, which unlocks at once over links of 1 to 10 ms, failed in two of three runs.

**Cost.** 64 bytes for each unconfirmed store. A node above its admission watermark notes none, and no node more than 65,536. A group with a store for a suspect resumes up to 0.1 s after that master.
The check adds about 40 instructions to a remote lock and unlock. With the earlier fixes of the engine, that is 19,326 against the 18,745 that were recorded, so the costs were recorded again.

**Tests.** `TestUnlockAfterCrashOfMasterKeepsValue`, and the scripts `unsent_store`, `unsent_store_for_suspect` and `unsent_store_after_move` with three mutations.
