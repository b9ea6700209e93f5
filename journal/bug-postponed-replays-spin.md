# Postponed replays were repeated without pause, beyond the cap

**Found by** the simulator, in a run with a safeguard removed, and then by a script on the unchanged engine.

**Symptom.** A successor with 1,500 replays that their master had to refuse for now sent them over and over, until it exceeded its cap of 4 MiB.

**Cause.** A postponed group should wait for the next housekeeping. But a flush that had run out of credit or work budget resumed it at once, and each refusal added a queue entry.

**Fix.** A postponed group is marked, and only the housekeeping resumes it.

**Tests.** `TestPostponedReplaysLeaveTheNodeIdle`.
