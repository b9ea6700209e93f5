# The simulator gives a demoted node a service lease (open)

**Found by** seed 5,015,363 of `TestSeedsWithValuesAndRestarts`.

**Symptom.** A demoted master granted its own client a lower sequence number than its group's next master had given out.

**Cause.** The scenarios with value blocks demote nodes without setting `allowsDemotion`, so `enter` keeps renewing their service leases. Membership ends that lease before a demotion. The engine is not at fault.

**Fix.** None yet. The seed passes if `enter` skips a demoted node. That changes the runs of other seeds, with which the mutations have not been checked.
