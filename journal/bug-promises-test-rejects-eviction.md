# `TestPromises` took a documented eviction for a failure

**Found by** repeated runs of the tests on loaded cores. It failed twice.

**Symptom.** In `restart-cluster`, clients ended with SIGKILL that the harness had not sent.

**Cause.** The harness needed up to 4 s to start the daemons, with a `failure_timeout` of 2 s. The clients reported the loss of their locks, and kept running on purpose. The successors evicted them, as they must. The checker found no violation.

**Fix.** The harness accepts SIGKILL only if the client had recorded its loss before its daemon logged the eviction of that process. The checker still judges each loss.
A model-made review asked for the signal and the order, which the first version did not check.

**Tests.** The product did not change.
