# A daemon's restart during a mount's replacement made valid locks count as lost

**Found by** a model-made test of the mount.

**Symptom.** Each change by the holder of a valid `flock` failed with `EIO`, and its mapped stores were lost without an error.

**Cause.** The old process asked for the daemon's incarnation before a freeze that can take 10 s. The successor compared its predecessor's record of
locked files with that value, and took the record for that of another daemon.

**Fix.** A successor never takes a record of its own device as lost, whatever its incarnation: it has just received those locks. That also covers the record of
a successor that was killed. Once it serves, it asks for the incarnation again and corrects its own record.

**Tests.** `TestDaemonRestartDuringHandover`.
