# Python hung instead of raising SelfDeadlockError

**Found.** A model-made test of the clients found it. The writer ahead was a thread of the same process, or the process ran in a
container.

**Cause.** The check found its own request in the queue by the process ID.

**Fix.** It finds the request by its ticket.

**Cost.** None measured.

**Test.** `test_unlimited_wait_behind_writer_of_same_process_raises` and
`test_unlimited_wait_behind_writer_raises_in_other_pid_namespace` failed without the fix.
