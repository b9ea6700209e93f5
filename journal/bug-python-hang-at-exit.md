# A Python process hung at exit and kept its locks

**Found.** A model-made test of the clients found it. A generator released its lock while the interpreter was finalizing and the
daemon was paused for 1 s.

**Cause.** After 20 ms the caller left the socket to the reader thread, which no longer runs then. That thread could also have
ended while it held the mutex.

**Fix.** During finalization the caller resets the mutex and reads by itself. If the daemon exits in that time, the session ends.

**Cost.** None measured.

**Test.** `test_release_at_interpreter_exit_outlasts_paused_daemon` failed without the fix.
