# lockcache kept the request of a pin that had timed out

**Found by** a model-made test of the clients in this round.

**Symptom.** An EX pin timed out while a PR pin of the same entry waited. The EX request stayed queued, and blocked that pin and every later reader of the cluster.

**Cause.** The request was canceled only if no pin at all waited.

**Fix.** It is canceled once no waiting pin needs its mode.

**Tests.** `testCanceledPin`.
