# A stopped client's lease outlasted the fence after failure_timeout was lowered

**Found by** a model-made test of the operator's procedures.

**Symptom.** A restart lowered `failure_timeout` from 60 s to 6 s while a holder was stopped. The node then failed under `lease` fencing, and the holder's lock was valid beside the next grant.

**Cause.** The proxy let the predecessor be removed after 6 s. A fence waits for the predecessor's leases only until that removal.

**Fix.** The saved locks have the `failure_timeout` of the client's last lease, and its proxy starts only after that time.

**Cost.** The node's other clients wait that long, once.

**Test.** `TestLowerFailureTimeoutAwaitsTheLeaseOfALateClient`.
