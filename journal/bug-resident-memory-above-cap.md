# Resident memory passed the cap

**Found by** a model-made stress test.

**Symptom.** A client filled a node, released all but one lock in 1,000, and queued requests with owners. The daemon reached 332 MiB under a cap of 256 MiB. The opposite order reached 333 MiB.

**Cause.** The account counted live cells. Freed cells stay resident and the Go heap cannot reuse them, nor can cells reuse the heap's garbage.

**Fix.** Each limit now also bounds the heap's share of what the resident cells leave of the cap. Ten times a second the daemon reads the heap's resident size, which counts for new locks, and releases its garbage once the node is half full. An embedded node shares its heap with its program, so only the first part applies there.

**Cost.** After a fill that leaves scattered locks, a node admits about a seventh as many waiters with owners. After many waiters have gone, locks can be refused until the collection ends. The memory checks add about 3% to the instructions of an operation, which the recorded costs now include.

**Tests.** `TestResidentMemoryStaysBelowCapInAnyOrder`.
