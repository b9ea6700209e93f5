# After a failed first start, a coordinator could fence no node

**Found by** a model-made test of [the `sync` before an unfencing](bug-unfence-without-sync.md).

**Symptom.** After a reboot with a late disk, every fence by `fence_scsi` failed.

**Cause.** The second start skipped `on`, since the disk still had the key. That action also stores the key in `/run`, where `off` reads it.

**Fix.** It is skipped only if a daemon has unfenced the machine in this boot.

**Tests.** `TestFirstUnfencingOfABootRunsTheAgent`.
