# A crash of its master invalidated a confirmed value block (partly open)

**Found by** model-made tests of restarts.

**Symptom.** A value block that only NL or CR locks kept read as invalid after its master was killed.

**Cause.** Its only copy was at the master.

**Fix.** While a resource has no writer, its master keeps a backup on one other node with a lock, and a rebuild collects it with that lock.

A copy of each store is not enough. A client on the master's own node can get EX, change the file and die with the node, after which the block must be invalid. The survivors cannot tell that
from an idle resource unless the grant has waited for one of them. So the master revokes the backup before it queues or grants any writer, and takes the link's acknowledgement as the answer.
A demotion replaces that answer: the backup carries its node's last demotion epoch, and counts only while that is unchanged. A migration ends the generation on each node with a backup before its
transfer ends, so that its target, which may be of an earlier release, need not know of backups. The new peer message goes only to nodes whose locks have `OptionBackup`.

With four daemons and 60 value blocks, each kept by NL locks on two nodes, all stayed valid through 11 kills. With daemons of 23c630f among them, as few as 35 did, and none was outdated.

| Rejected on paper | Obstacle |
|---|---|
| Each writer's node keeps its last store, and the highest sequence number wins | It misses the writers on the master's node, and no copy can ever be evicted |
| A hidden PR lock that reads the value | It fails try-locks at a master of an earlier release, blocks CW, and outlives the last client's lock |
| A backup on a fixed node without a lock | The confirmation of each release would wait for a third node, and a rebuild would have to ask nodes that do not use the group |

**Cost.** A request for PW or EX on a resource with a backup takes one more round trip, as does the migration of its group. If the backup's node is silent they wait for its demotion, about a second,
or else for its fence. A backup takes 128 bytes on its node and 32 at the master. A remote lock and unlock without a value block went from 19,393 to 19,535 instructions.

**Open.** A block without a backup still reads as invalid after the crash, never as outdated:

- All of its locks are on the master's node, or on nodes that are silent, full or of an earlier release.
- A lock held or awaited PW or EX, and no surviving holder had read the block.
- The backup was on its way, or the group had just moved or been rebuilt. The scan that follows starts within about a second, plus 0.1 s for each 32 MB in use.
- Its node's share is used up, also by backups from before a move, which stay until their lock ends or they are replaced.
- The first attempt at the rebuild was given up, for lack of memory or at another change of view.

**Tests.** `TestCrashOfMasterKeepsValue`, `TestCrashOfMasterKeepsValueBlocks`, `TestBackupsStayWithinTheirShare`, the scripts `backup*`, and six mutations. `TestSeedsWithValuesAndRestarts` alone finds an
outdated value under five of them. `TestCrashOfMasterKeepsValueWithoutBackup` is expected to fail.
