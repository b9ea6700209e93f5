# A full primary site used no server of another site

**Found by** a model-made test.

**Symptom.** Clients were refused in a cluster that was a third full. A drain filled the primary servers to 92% and never ended, and a stop lost value blocks. A rolling change of `site` filled the last primary servers, and a restarted node was fenced.

**Cause.** A remote server was a target only while every primary one was marked as full, which a rejected offer seldom did. And the primary site got all directory shards, whatever its memory.

**Fix.** A primary server whose reported usage is near its shed watermark ranks behind a remote one with room. The coordinator gives shards to all sites once the servers use 75% of what the primary site admits, until they use 50%.

**Cost.** In that state, lookups cross sites. Each change of it takes one view.

**Tests.** `TestFullPrimarySiteShedsToAnotherSite`, `TestDrainOverflowsIntoAnotherSite`, `TestShardsLeaveAPrimarySiteThatLacksTheMemory`.
