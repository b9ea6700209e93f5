# GetNodeStatus waited for a silent node

**Found by** an independent check, and a model-made test under a cap of 2 MiB.

**Symptom.** `GetNodeStatus` on a healthy node had no answer until another node's fence.

**Cause.** Four moves that waited for the silent node took all memory for admin requests. The same check saw a conversion and a release wait for 4.3 s; that was before admin requests
got their timeout, and a later test could not repeat it.

**Fix.** A query that needs no other node may exceed that limit by two calls.

**Tests.** `TestNodeStatusPassesCallsThatAwaitASilentNode`.
