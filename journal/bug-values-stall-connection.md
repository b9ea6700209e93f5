# Unlocks with value blocks stalled a full node's connection

**Found by** a model-made review, and shown by a model-made test.

**Symptom.** On a node that refused locks, the 17th value block for a silent master held back all later requests of its connection until the fence.

**Cause.** A writer without `WithValue` has reserved no memory for its store, and such copies were admitted like new locks.

**Fix.** They may also take a quarter of the memory reserve: about 27 MB on 96 nodes with caps of 1.5 GB.

**Open.** Beyond that the connection still waits. An unlock cannot be refused and the cap cannot be exceeded, so the only alternative is to reserve a value block for every PW or EX
lock, which would about quadruple its memory on its node. `WithValue` does that for one lock.
That was tried. It ends the stall, but one client of four nodes then got 20,601 EX locks instead of 55,685, so a cluster of the documented size would refuse its jobs. It was undone.

**Tests.** `TestFullNodeTakesValuesWhileTheirMasterIsSilent`. `TestFullNodeTakesValuesBeyondItsReserve` is expected to fail.
