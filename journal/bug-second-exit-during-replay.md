# A crash during a replay loses the node's locks (open)

**Found by** a model-made review, and shown by a model-made test.

**Symptom.** If a successor is killed before its clients have read `Resumed`, the node is fenced. The same holds for the fourth of a series of crashes under a second apart. The clients are told.

**Cause.** A member has at most one predecessor. After the second exit, each master has some locks under the first daemon's IDs and some under the second one's.

**What is fixed.** A planned exit no longer has this effect: SIGTERM, SIGINT and a drain [wait for the replay](bug-stop-before-join.md), and quick planned restarts are no crash loop.

**What is not.** These designs were examined, and none was built:

| Design | Obstacle |
|---|---|
| A list of predecessors | A daemon of the previous release would drop the second one from its view, and grant its locks. It needs a new stored format and an upgrade of all nodes at once. The rules for partial copies and seals also assume one predecessor for each node |
| Return the adopted locks to the first daemon | Each master would keep a second ID for each lock, for which a full cluster has no memory. A partial copy never had the first ID |
| Replace a successor that has adopted nothing | It covers only the 20 ms before the first client arrives |
| Let a client try its new token if `Resumed` is missing | It covers only the time after the predecessor's removal, usually one round trip |

The limit on quick crashes keeps the other nodes from waiting without end; see [succession.md](succession.md).

**Test.** `TestCrashDuringAReplayKeepsLocks` is expected to fail.
