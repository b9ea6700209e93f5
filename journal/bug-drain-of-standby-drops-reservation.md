# The drain of a standby left a large group unprotected

**Found by** a model-made test.

**Symptom.** The drain finished at once, although no other server had room for the reservation. The master's death then left the group unmastered.

**Cause.** A master canceled the reservation of a draining standby before it had another, and the drain did not wait for reservations.

**Fix.** The master keeps it until another node has reserved the room, unless no other member could be a standby. The drain waits for that, and says so.

**Cost.** In a cluster without such room, the drain waits until locks are released or a server is added. A stop of the daemon does not.

**Tests.** `TestDrainOfAStandbyWaitsForAnother`. `TestDrainOfTheOnlyPossibleStandbyEnds` guards the exception.
