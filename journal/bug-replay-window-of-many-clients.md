# A restart with many clients refused waiters that had a ticket

**Found by** a model-made test at the limits: 1,000 clients with 90,000 locks and 5,000 waiters, and another server that pauses for 2 s during the replay.

**Symptom.** The successor rose from 59% to 94% of its cap, and 5 to 46 waiters failed with a memory refusal.

**Cause.** The limit on unanswered replays, of about 250 bytes each, applied to each client and only to one that pipelined.

**Fix.** It applies to the node. Each client may still have two, since one without an unanswered request would look stalled and be evicted. In twelve restarts the peak was then 61 to 71%.

**Test.** `TestUnansweredReplaysOfAllClientsShareOneLimit`.
