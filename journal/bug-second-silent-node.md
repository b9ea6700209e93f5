# Waits and order beside silent nodes (open)

**Found by** a model-made review.

**Symptom.** If a node falls silent beside another silent one or during a shard's rebuild, or is demoted before its successor joins, first uses in its shards wait for its return, its fence
or its replay. And a writer that a silent node blocks has no ticket, so readers pass it until then.

**Cause.** A shard is served without its owner's report only under a certificate of the previous epoch, and none is issued while a member is demoted or a shard is incomplete.

**Fix.** None. Without a certificate, a group that has no entry may have locks on the silent node, and creating it would grant them twice; [a certificate that was used too
widely](bug-certificate-of-other-shard.md) did that. A ticket for the writer would make every later reader wait for the fence, which the promise about silent nodes excludes. The script `silent_holder` requires
the opposite of `TestWriterBehindSilentHolderKeepsItsTurn`, so no engine passes both. Both waits end with the fence.

**Attempt.** A prototype issued certificates beside a demoted member, with the shard's hidden groups, and left all demoted members out of the barrier. It passed
`TestShardOfSecondSilentNodeIsServed` and 300 seeds each of `TestSeedsWithDemotion` and `TestSeedsWithTakeovers`, but granted EX twice once that script began with `move f 5` and `lock 5a f EX`:
nobody reports a group that the first silent node masters in the second one's shard. A certificate would have to list those too, and a shard would need several absent nodes. It was dropped.

**Later.** Certificates now list the groups of demoted masters too, and a round tracks each missing member ([rounds.md](rounds.md)). Two nodes of different racks that fall silent together still wait.

**Tests.** `TestShardOfSecondSilentNodeIsServed` passes. `TestWriterBehindSilentHolderKeepsItsTurn` is expected to fail.
