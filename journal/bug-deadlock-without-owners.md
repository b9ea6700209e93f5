# A deadlock among requests without an owner is not detected (open)

**Found by** a model-made review.

**Symptom.** Two jobs nest `run` in opposite orders, and wait until their timeouts. The same holds for `lockcache` pins, and for a path lock's conversion beside a waiter with another spelling.

**Cause.** The search follows the waits of each holder's owner, which belongs to one connection. A nested `run` has another connection than its enclosing one.

**What was tried.** A prototype gave all nested `run` commands of a job one owner, across connections. It found the deadlock, but failed jobs that had none: two commands that one job starts in parallel on the same lock, and two jobs with
parallel commands on two locks. Each got "lock request would deadlock" after `deadlock_timeout`. A job is a tree of threads of control, and an owner is one. That wrong answer is worse than the wait, which flock(1) has too, so it was not kept.

**Tests.** `TestDeadlockAmongRunsIsDetected` is expected to fail.
