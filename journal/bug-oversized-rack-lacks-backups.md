# A rack or server with most of the memory had shards without a backup

**Found by** a model-made test with five of six servers in one rack, or one large server beside three small ones.

**Symptom.** Only 2,732 or 1,940 of 4,096 shards had a backup. After a stall of one server, new names in the others waited for the fence of a silent worker.

**Cause.** A backup had to be in another rack, and a server takes at most three times its share of them.

**Fix.** The shares follow the [effective caps](bug-large-server-breaks-the-reserve.md), and a shard for which no other rack has room gets a backup in its owner's rack.

**Cost.** Such a backup does not outlast the rack.

**Test.** `TestShardsOfAnOversizedRackAllHaveBackups`.
