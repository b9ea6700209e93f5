# A blocked standard error kept the daemon from exiting

**Found by** a model-made review.

**Symptom.** With a full log pipe, a daemon that was declared dead never exited, so its supervisor never restarted it. A planned restart lost 2 s of
its time.

**Cause.** The warnings of `serve` and its final error bypassed the log's queue, and the exit waited 2 s for that queue.

**Fix.** The warnings use a queue, the final error has 2 s, and an exit for a restart waits for a twentieth of `failure_timeout`.

**Tests.** `TestBlockedStandardErrorDoesNotPreventAnExit`.
