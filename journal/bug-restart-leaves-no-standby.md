# A restart of its master left a large group without a standby (partly open)

**Found by** a model-made review.

**Symptom.** In a full cluster, the master of a group of 38% of a cap restarted. One later death left the group without a master.

**Cause.** The group is rebuilt on a standby. The other standby counted its reservation for the old master against the new master's request, and declined. No other node had the room.

**Fix.** A request replaces the same group's reservation for a master that no longer runs.

**Open.** That keeps one of two standbys, and none below eight nodes, until some node has the room below its shed watermark. A node would have to shed groups to become a standby, which was not tried.

**Tests.** `TestLargeGroupKeepsAStandbyAfterRestartOfMaster`. `TestLargeGroupOfSmallClusterKeepsAStandbyAfterRestart` is expected to fail.

A model-made test of this fix found that, on eight nodes, restarting two of the group's masters in turn still left it without a standby in 3 of 7 runs. That case has no test.
