# A voter's restart was taken for a restart of the cluster

**Found by** a model-made test of membership.

**Symptom.** If another node had just died, its fence started 18 s late, and the restarted voter's replay timed out.

**Cause.** A restarted voter that won the election admitted itself before any renewal arrived, and recorded that the whole cluster had been down. Nothing cleared that record.

**Fix.** A vote by a member's own incarnation shows a survivor, and a renewal by any earlier member clears the record.

**Tests.** `TestVoterRestartDoesNotDelayAnotherNodesFence`.
