# A drain refused the further locks of jobs that use the mount

**Found by** a model-made review of earlier reports.

**Symptom.** Of 40 jobs with a `flock`, 8 failed with "the node is draining". So did jobs with an inherited descriptor, or without an open file.

**Cause.** The daemon took the jobs from a list that was made for display: at most 32 processes that had opened a file.

**Fix.** During a drain the mount reports each process that has one of its files open, or has made a request in the last 5 s. Until the first such report,
and above 3,000 processes, the daemon refuses nobody.

**Cost.** During a drain, each mount spends up to a tenth of one core on searches of `/proc`.

**Tests.** `TestDrainServesAllJobsOfTheMount`.
