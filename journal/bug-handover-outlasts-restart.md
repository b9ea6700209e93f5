# Stopping all daemons and starting them lost locks

**Found by** a model-made test of the fix in bug-restart-loses-value-block.md, which had caused it.

**Symptom.** With value blocks, the last daemon took 12 s to exit, and the clients of the first had given up by then.

**Cause.** The handover of those groups was repeated until `drain_timeout` while any member was silent.

**Fix.** It waits only for a single silent member of at least three, which a demotion can replace.

**Cost.** The last daemon's value blocks become invalid.

**Tests.** `TestHandoverDoesNotWaitForExitedPeers`.
