# A restart left a large group without a standby

**Found by** a model-made review, and a model-made test of the first fix.

**Symptom.** In a full cluster, the master of a group of 38% of a cap restarted. One later death left the group without a master. A restart of its standby had the same effect.

**Cause.** The group is rebuilt on a standby. The other standby counted its reservation for the old master against the new master's request, and declined. The restarted node had the room, but other
groups took it within a fraction of a second, while the master asked one random node in each housekeeping. It preferred nodes that looked empty, and so missed those with a reservation to inherit.

**Fix.** A request replaces the same group's reservation for a master that no longer runs, and never makes it smaller. That alone kept one of two standbys, and none below eight nodes.
So the standby of a restarted master, or the master of a restarted standby, also asks the successor for a provisional reservation (`standby/restart.go`). The successor makes it at the end of its replay,
before it accepts a group or a new lock. A master without a standby asks every member in turn, the newest first, at each view and each housekeeping.

On eight nodes with two restarts, the cluster then admitted 7,600 more locks instead of 45,000 to 74,000, which had taken the standbys' room (two runs each).

**Cost.** The successor keeps the room for up to 30 s, even if the group has ended. A group without a standby costs up to one request for each member in each housekeeping.
A successor of an earlier release answers the provisional request as an ordinary one, and is sent a cancellation.

**Tests.** `TestLargeGroupKeepsAStandbyAfterRestartOfMaster`, `TestLargeGroupOfSmallClusterKeepsAStandbyAfterRestart`, `TestLargeGroupKeepsAStandbyAfterManyRestarts` and `TestLargeGroupKeepsARestartedStandby`.
The second used to fill the successor before its replay, which leaves no node with the room. Only replayed locks can do that, and the predecessor had them beside the group. It now fills it from the end of the replay.
