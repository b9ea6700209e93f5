# A node spun on a redirected request

**Found by** the simulator, with overlapping faults.

**Symptom.** At the end of a restart, a node sent itself the same request without pause.

**Cause.** A partial copy had parked the request for the seal. The copy then redirected the request that needed that seal, and the requester repeated it at once.

**Fix.** Any request that has overtaken its seal waits for the next housekeeping, as only a replay did before.

**Tests.** Seed 1100 of `TestSeedsWithOverlappingFaults` failed before the fix. A change of the engine moves the case to other seeds.
