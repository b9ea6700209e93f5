# A drain waits for memory

With 16 of 32 nodes drained at once under caps that were 55% full, the rest accepted groups up to 92% of their caps, and refused 99% of all requests.

A veto by each target at its admission watermark would still fill every node up to the first refusal, and would strand the groups of a daemon that is
stopping. The coordinator has all load reports and decides drains one by one, so it admits only those that fit in 90% of the remaining admission
watermarks. It counts a drained node's mastered bytes in full, because the handover precedes the end of its jobs.

That alone left 19 of 15,868 requests refused, with a limit of 95%: single targets filled beyond the watermark, which also falls when the drained
nodes leave. A veto at 97.5% of the present watermark left 60. So a target now takes groups up to 95% of its later watermark, and the reserve
only once the drain has made no progress for 0.2 s. One run then refused none of 15,850 requests.

A drain that does not fit waits instead of failing, since the other drains' jobs release memory as they end. Idle cached locks count as used,
so a small cluster with full caches can defer a drain that would fit. A stop of the daemon overrides the check.
