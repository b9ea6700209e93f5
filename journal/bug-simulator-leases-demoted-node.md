# The simulator gives a demoted node a service lease

**Found by** seed 5,015,363 of `TestSeedsWithValuesAndRestarts`.

**Symptom.** A demoted master granted its own client a lower sequence number than its group's next master had given out.

**Cause.** The scenarios with value blocks demote nodes without setting `allowsDemotion`, so `enter` keeps renewing their service leases. Membership ends that lease before a demotion. The engine is not at fault.

**Fix.** `enter` gives no service lease to a node that is demoted or has not seen its promotion.
