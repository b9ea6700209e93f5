# Lookups on full servers were neither granted nor refused

**Found by** a model-made test at the limits, without a fault: four full servers, and one set of 8,000 paths on each of six workers.

**Symptom.** 2,400 answers a second fell to about 200, at 1.5 million lookups a second. The oldest request had waited 86 s when the test ended, 40 s after the load.

**Cause.** A new group is refused after eight declines. Each needed credit on two links, and without it the directory answered `Retry`, which discards the count. The repetitions, every 32 ms, kept that credit exhausted.

**Options.** A count in the requester's record would keep the progress, but needs a change of the messages and space in each location. A cache of recent refusals would be wrong for a connection that holds
little, which may use the last byte. Neither was built.

**Fix.** Credit admits a lookup once. A declined one only replaces the messages of its last attempt, so it needs no credit of the backup, and may overdraw the candidate's to twice the limit.
No new lookup starts on an overdrawn link, which bounds the memory. A silent backup still postpones it. In the same run, the sets are refused after 2.8 s, and the rate of answers stays at 2,400.

**A second livelock.** In seed 703,058, a directory without memory answered every lookup of a missing group with `RetryNoMemory`. The withdrawal of a request that has been sent is a release, and so waited for an entry, while only those
releases could free the memory. A group without an entry has no master, so the directory now answers such a lookup with `Unmastered`, which confirms releases. With only that change, the seed passes.

**Tests.** `TestFullServersRefuseABurstOfNewGroups` had answered 4,143 of 12,000 requests after 5 s of simulated time, and `TestFullDirectoryConfirmsReleasesWithoutAnEntry` kept its records.
