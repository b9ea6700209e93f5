# A former directory listed outdated holders

**Found by** seed 31,001,145 of `TestSeedsWithRackTakeovers`, also on the released version.

**Symptom.** A dump on a node that had not yet received the view with its demotion omitted a lock, with `OmittedCount` 0. A mount's check of a rename reads such dumps.
A staged test showed a second case without any demotion: after a shard had moved to its backup, the previous owner reported a locked name as free.

**Cause.** A directory routed a dump, or answered that the group has no master, without any evidence that it still owned the shard.

**Fix.** Both answers now wait for a new acknowledgement of the shard's backup, as the results of changes do (`directory/backup.go`). A backup with a later view acknowledges in that epoch, so the
directory applies the view first and the dump is repeated. A directory that is itself the master and has its service lease answers at once, since only a demotion allows a takeover.
Value reads are lock requests, and a group with a value block is never taken over. A listing reads each node's own requests, not a master's table.

**What failed.** A check of the service lease alone misses the second case, and an idle member lacks that lease for a quarter of each second. Waiting for the backup in every case broke
`dump_beside_demoted_holder.txt`, in which the backup and the arbiter are both silent.

**Cost.** From three servers on, other dumps take one more round trip. Beside a silent backup they wait 0.3 s for its bypass. If the arbiter is silent too, they wait for the next view, as the lookup of
a new name does. The latency on real daemons was not measured.

**Tests.** `TestDumpOnFormerDirectoryShowsNewHolder`, `TestDumpBypassesSilentBackup`, `TestSeedWithDumpOnDemotedNode`.
