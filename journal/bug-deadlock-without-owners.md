# A deadlock among requests without an owner is not detected (open)

**Found by** a model-made review.

**Symptom.** Two jobs nest `run` in opposite orders, and wait until their timeouts. The same holds for `lockcache` pins, and for a path lock's conversion beside a waiter with another spelling.

**Cause.** The search follows the waits of each holder's owner, which belongs to one connection. A nested `run` has another connection than its enclosing one.

**What was considered.** An owner that spans connections needs a change of the client protocol. It would also be wrong for `run`: a job's command may have started the inner run in the background, or have its own timeout, so a reported deadlock
could be false. flock(1) detects none either. No fix was built.

**Tests.** `TestDeadlockAmongRunsIsDetected` is expected to fail.
