# A client that waited for memory was evicted as if it were stopped

**Found by** a model-made review of [the eviction](bug-one-client-fences-node.md).

**Symptom.** In a unit test, a client whose replays were refused was evicted after `failure_timeout`, although it repeated them. It was not seen with
real processes.

**Cause.** Between two attempts it has no request, so it did not count as waiting for the cluster.

**Fix.** After a refusal it has the timeout of the whole replay, which pauses beside a silent node. It is evicted just before that would fence the
node.

**Tests.** `TestRefusedReplayHasTheTimeoutOfTheCluster`.
