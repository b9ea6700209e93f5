# An interrupt after a timeout leaked Python's intention locks

**Found by** a model-made test with timer signals.

**Symptom.** A process that held nothing kept tree locks waiting until it exited.

**Cause.** One `except` block released the intentions of a failed request, and nothing repeated it if a signal handler raised there.

**Fix.** An enclosing block repeats the cleanup, which is idempotent.

**Test.** Python's `test_interrupt_in_cleanup_after_timeout_leaves_no_intention`.
