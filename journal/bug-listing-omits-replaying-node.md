# Listings omitted the locks of a replaying node

**Found by** model-made tests of the clients, the mount and the commands.

**Symptom.** During a restart, `locks --node` showed no lock with status 0, and the search for hard links missed a holder, so a second exclusive lock was granted.

**Cause.** A successor answered from its own engine, which lacks each lock until its client has replayed it.

**Fix.** Until all locks are adopted the scan fails, and the listing names the node as silent. The search for hard links waits for such a node.

**Cost.** `locks` exits with status 1 during a replay, as it does while the daemon is down.

**Test.** `TestListingNamesANodeThatIsReplaying`.
