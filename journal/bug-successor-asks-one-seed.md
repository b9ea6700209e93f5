# A successor waited for a seed that was powered off

**Found by** a model-made test of 96 nodes.

**Symptom.** 5 of 51 restarts of nodes above number 64 lost their locks.

**Cause.** Such a node asked one seed at a time, for 3 to 6 s each.

**Fix.** A daemon that may be a successor asks all seeds and voters at once.

**Cost.** A restart of all daemons of a large cluster without a reboot gives the seeds more handshakes.

**Tests.** `TestSuccessorInLargeClusterAsksEverySeed`.
