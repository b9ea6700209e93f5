# The holder of a lost `flock` could write if its main thread had exited

**Found by** a model-made review of earlier reports.

**Symptom.** Its write by path replaced the data of the next holder.

**Cause.** The search read `/proc/PID/fd` and `maps`, which are empty once the main thread has exited. The daemon's search after an abort used the same code.

**Fix.** It reads each distinct descriptor table of a process, which `kcmp` identifies. That also finds a thread with its own table.

**Tests.** `TestFindOpenFilesWithoutMainThread`.
