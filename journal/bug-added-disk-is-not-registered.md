# A disk that was added in a rolling restart rejected most nodes

**Found by** a model-made test of [the successor's unfencing](bug-successor-skips-unfencing.md).

**Symptom.** Only the first node registered its key on the new disk. The others could neither write to it nor fence.

**Cause.** `fence_scsi` and `fence_mpath` report access if any disk has the key, and `fence_mpath` then also skips its action `on`.

**Fix.** Every unfencing checks and restores each disk separately.

**Cost.** One or two runs of the agent for each disk.

**Tests.** `TestRestoreAccessRegistersAnAddedDisk`.
