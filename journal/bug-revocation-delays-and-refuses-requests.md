# The revocation of a backup delayed and refused other requests (partly open)

**Found by** a model-made review of [the backups of value blocks](bug-crash-of-master-loses-value-block.md), before their release.

**Symptom.** With one broken link to a node that held only NL, every request on the file waited behind a writer for the whole fault. And of 20,000 pipelined conversions to EX on a master
at 42% of its cap, 17,900 were refused after a stall of 0.3 s.

**Cause.** A writer that waited for a revocation kept its position among the file's parked requests. Each parked request takes about 900 bytes, which took the master above its admission watermark.

**Fix.** Other requests pass the writer once the backup's node is a suspect. Parked requests get half of the free memory, and the master asks the nodes of further writers to repeat them.

**Cost.** Such a writer waits up to 250 ms for each repetition.

**Open.** The writer itself, also a try-lock, waits until the backup's node answers, is demoted or is fenced. Without that, the backup could read as valid after a later store.
And a waiting request takes about 200 bytes on its own node. The client of that test is on the master's node and has over 10,000 outstanding, so 13,400 are still refused with a retry hint,
and 7,000 with links of 2 ms and no stall.

The backups stay, since they keep confirmed data and these costs are delays and refusals. Wherever a silent node is not demoted, the requests for its own groups and shards wait as long.

**Tests.** The script `backup_of_silent_node` and `TestWritersThatAwaitRevocationsAreNotRefused`. `TestWriterDoesNotWaitForSilentBackup` and
`TestMastersOwnWritersThatAwaitRevocationsAreNotRefused` are expected to fail.
