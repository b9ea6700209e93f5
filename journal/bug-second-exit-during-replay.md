# A crash during a replay loses the node's locks (open)

**Found by** a model-made review, and shown by a model-made test.

**Symptom.** If a successor is killed before its clients have read `Resumed`, the node is fenced. The same holds for the fourth of a series of crashes under a second apart. The clients are told.

**Cause.** A member has at most one predecessor. After the second exit, each master has some locks under the first daemon's IDs and some under the second one's.

**What is fixed.** A planned exit no longer has this effect: SIGTERM, SIGINT and a drain [wait for the replay](bug-stop-before-join.md), and quick planned restarts are no crash loop.

**What was tried.** A prototype in the engine and the simulator let a node have two predecessors, and half of the simulated successors exited during their replay.
The clients replay the first daemon's handles again. A master that lacks such a handle searches the resource for a lock of the second daemon.
The rules for seals, delegations and partial copies treat both predecessors as one.

| Version | Result |
|---|---|
| Match by mode, range and ticket; an exit at any time before `Resumed` | 34 of 900 seeds lost a held lock. In the traced one the first daemon had already been removed, so the clients' handles were those of no member |
| The same, with exits only before that removal | 11 of 1,500 seeds with overlapping faults broke the order of tickets. In a traced one, two conversions of one node got each other's position: the replay of a held lock has no ticket to tell them apart |
| Masters also keep the first ID of each converting lock | 3 of 3,000 such seeds broke the order, for causes that were not found. In 2 more a step exceeded its bound on work, probably in the search |

So it was dropped: it would replace a loss of which the clients are told by a wrong order of which nobody is. It still lacked the membership's stored format,
a check that all members understand it, and a second replay in the daemon, both clients and the mount.

**The designs** and their other obstacles:

| Design | Obstacle |
|---|---|
| A list of predecessors | A daemon of the previous release would drop the second one from its view, and grant its locks. It needs a new stored format and an upgrade of all nodes at once. The rules for partial copies and seals also assume one predecessor for each node |
| Return the adopted locks to the first daemon | Each master would keep a second ID for each lock, for which a full cluster has no memory. A partial copy never had the first ID |
| Replace a successor that has adopted nothing | It covers only the 20 ms before the first client arrives |
| Let the third daemon continue under the second one's member ID, with [saved locks](bug-stopped-client-is-evicted.md) | The second daemon also owned shards and mastered groups, whose loss only a new ID announces. A saved file would also lack the adoptions in transit |
| Let a client try its new token if `Resumed` is missing | It covers only the time after the predecessor's removal, usually one round trip |

The limit on quick crashes keeps the other nodes from waiting without end; see [succession.md](succession.md).

**Test.** `TestCrashDuringAReplayKeepsLocks` is expected to fail.
