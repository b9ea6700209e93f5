# A cycle of OFD locks gave EDEADLK

**Found by** a model-made review of the journal.

**Symptom.** `F_OFD_SETLKW` failed with `EDEADLK` although another thread was about to release a lock of the cycle. So did an `F_SETLKW` whose cycle passed through such a call.

**Cause.** `struct fuse_lk_in` does not tell the two commands apart, so each request named an owner for the deadlock search.

**Fix.** If a request has to wait and its owner holds a range of the file, the mount reads the command from `/proc/PID/syscall`. An OFD request then waits through a reservation without an owner, and takes no upgrade lock. The held lock keeps its owner, by which a mount of 23c630f finds it in a handover. A 32-bit caller, or one that the mount may not trace, still gets `EDEADLK`.

**Cost.** One read of `/proc` for such a wait, and two more round trips after an OFD lock's.

**Tests.** `TestCycleOfOFDLocksIsNoDeadlock`. `TestUntraceableOFDCycleIsNoDeadlock` is expected to fail.
