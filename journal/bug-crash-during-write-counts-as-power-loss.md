# A voter's crash during a write counted as a power loss

**Found by** a model-made test of operators' procedures.

**Symptom.** An only voter was killed during a write while a member restarted. Under `lease` fencing that member lost its locks. Among three voters, the killed one needed both others to start.

**Cause.** The boot record did not cover a pending write, so the disk could have been an old directory.

**Fix.** The boot record names the marker of the pending write. If both match, the disk is current.

**Cost.** Two more system calls for each write. A kill between the stamp and the record, some microseconds, still counts as a power loss.

**Tests.** `TestEveryCopyIsDetected`. `TestOldDirectoryWithInterruptedWriteIsNotCurrent` is the control.
