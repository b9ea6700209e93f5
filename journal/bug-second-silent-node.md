# Waits and order beside silent nodes (open)

**Found by** a model-made review.

**Symptom.** If a node falls silent beside another silent one or during a shard's rebuild, or is demoted before its successor joins, first uses in its shards wait for its return, its fence
or its replay. And a writer that a silent node blocks has no ticket, so readers pass it until then.

**Cause.** A shard is served without its owner's report only under a certificate of the previous epoch, and none is issued while a member is demoted or a shard is incomplete.

**Fix.** None. Without a certificate, a group that has no entry may have locks on the silent node, and creating it would grant them twice; [a certificate that was used too
widely](bug-certificate-of-other-shard.md) did that. A ticket for the writer would make every later reader wait for the fence, which the promise about silent nodes excludes. The script `silent_holder` requires
the opposite of `TestWriterBehindSilentHolderKeepsItsTurn`, so no engine passes both. Both waits end with the fence.

**Tests.** `TestShardOfSecondSilentNodeIsServed` and `TestWriterBehindSilentHolderKeepsItsTurn` are expected to fail.
