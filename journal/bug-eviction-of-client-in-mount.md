# A client that waited for the mount could not be evicted, and its node was fenced

**Found by** a model-made test of a page fault during a restart.

**Symptom.** A Python client read a mapping while no daemon ran. It could not replay, and the eviction failed with "stop process: context deadline exceeded".

**Cause.** SIGSTOP went to the thread that waited for the page, so no other thread stopped.

**Fix.** Each thread gets the signal.

**Tests.** `TestClientThatWaitsForTheMountFencesNobody`.
