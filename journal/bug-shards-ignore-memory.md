# One full node refused the new groups of all others

**Found by** a model-made test at scale.

**Symptom.** One client filled its node. Directory entries took that to 92%, and it refused about 1% of all other nodes' requests in a half-full cluster. After two deaths, the shards that it inherited did not fit, and their waiters hung.

**Cause.** Shards were assigned by cap alone, and no migration moves a node's own locks or its directory.

**Fix.** A node whose own locks and entries pass its shed watermark says so in its load report, and the coordinator gives its shards to the others. Lowering the requester limit was rejected: entries can take 40% of a cap, and the sizing rule promises clients two thirds. A full directory's refusal now names the directory. Nothing new is stored, and an older coordinator ignores the report.

**Cost.** One view change when such a node fills, and one when its locks have fallen by a quarter.

**Tests.** `TestFullNodeGivesUpItsShards`.
