# A lossy node delayed the recovery of another beyond the limits

**Found by** further seeds of the simulated fault matrices.

**Symptom.** Beside a node with 25 to 50% loss or flapping links, a dead node's locks were released late, and requests waited up to 50 s.

**Cause.** A lossy coordinator stayed in office, because one late answer completes all earlier quorum checks and so hid their delays. It could also take a healthy voter's vote, after which the quorum needed its own links. A stalling one took its own pauses for the other voters' silence. Each handover restarted the agent.

**Fix.** A coordinator hands over if its clock stops repeatedly, or if it loses probes of several members that another voter reaches. A suspect keeps its vote until the verdict, a coordinator's own pause counts against nobody, and agents outlive elections. An agent that stops the quorum waits until the other results are committed. A member's outages no longer decay while a recovery waits, and a prober that begins anew after a handover no longer resets the age of a broken link.

**Still open.** A recovery needs every member, so it crosses the lossy node's links, and may wait for that node's fence too. With 4 seeds of every cell with a lossy second node, 5 cells missed their limit, all under `lease` fencing, with waits of up to 32.8 s. With 40 seeds of the cells with heavy loss or flapping and a death, 8 missed it. The last two rules had lowered that count from 10 to 6, before the fence by lease became longer. Before these changes it was 9 with up to 49.9 s, one of which fenced a healthy node, and 11. Fencing a lossy node at its first slow answers would also fence overloaded ones.

After a skip of epochs, service needs two periods of 2 s: one for the removal and one for the admission. A fixed limit of 3 s held only for some phases of the wall clock, so the tests of that require service within 0.1 s of the second period. Two views cannot be faster: restores of one snapshot can follow each other without a pause, and only the clock gives them new epochs, one in 2 s. One view for both would be, but a node must not join in the view that removes a fenced one, since its failure would stop that recovery.

**Tests.** `TestMatrixRegressionSeeds`. Its seeds from before the voters' claims now have other schedules. `TestMatrixSeedsWithSlowRecovery` may fail.
