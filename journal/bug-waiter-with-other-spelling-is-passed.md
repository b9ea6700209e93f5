# A later waiter with another spelling is first (open)

**Found by** a model-made test.

**Symptom.** A waiter that uses the holder's symbolic link is granted after a later one that uses the real path.

**Cause.** A path lock takes its names in turn, so the first waiter has a ticket only for the link's name.

**Options.** None was built. Taking the volume's name first would order most spellings, but would deadlock with the clients of the previous release. Queueing for all
names at once needs tickets that agree between masters.

**Test.** `TestWaiterWithOtherSpellingKeepsItsTurn` is expected to fail.
