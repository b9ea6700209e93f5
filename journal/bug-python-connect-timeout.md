# A Python process's first acquisition ignored its timeout

**Found.** A model-made test of the clients found it. With the daemon paused for 3 s, a timeout of 0.2 s ended after 3 s.

**Cause.** Connecting had its own timeout of 30 s, and waiting for another thread's connection had none.

**Fix.** Both end at the acquisition's deadline, but not before 0.25 s, with `Timeout`.

**Cost.** None measured.

**Test.** `test_timeout_covers_first_connection` failed without the fix.
