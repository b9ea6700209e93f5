# An added server made a worker lose its locks at its next restart

**Found by** a model-made test.

**Symptom.** A worker with 300 KiB ran beside three servers. After a fourth had joined, its successor was refused and it was fenced.

**Cause.** A server's join was checked only against the servers' caps, and a succession against the whole rule.

**Fix.** A server waits to join while a worker's cap is too low for it. A successor is checked only if it lowers its own cap.

**Cost.** One such worker keeps a server out until its cap is raised. The server's status names it.

**Tests.** `TestServerJoinLeavesEveryWorkerItsLeastCap`.
