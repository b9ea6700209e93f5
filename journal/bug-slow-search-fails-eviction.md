# An eviction on a busy machine got the node fenced

**Found by** `TestClientThatDoesNotReplayIsKilledWithItsDescendants`, in 3 of 9 runs at a load above 200.

**Symptom.** The daemon requested its own fence with "stop process: context deadline exceeded", although it could have killed every process.

**Cause.** The whole eviction had `failure_timeout`. It first reads the descriptors and parents of all processes, and gave up after 4.6 s, with a limit of 3 s.

**Fix.** That timeout applies to each wait for the processes to stop or exit. The whole has five times as long.

**Cost.** A client that keeps creating processes faster than they are found delays the fence by that time.

**Test.** `TestSlowSearchDoesNotFailAnEviction`, which failed in 1 of 3 runs with the old limit: a process must still be running at the first check.
