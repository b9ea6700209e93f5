# A tree lock or enforced lock could wait for ever

**Found by** model-made tests. The manual had listed the first two cases.

| Trigger | Cause | Fix |
|---|---|---|
| Overlapping holders below the tree that last over 16 s, as renders do | The waiter's attempts stopped growing at 16 s, and each pause admitted newcomers | The attempts double without a limit |
| A program replaces the file every millisecond | An attempt that found another inode at its end released everything, including the guard that stops the replacements | It keeps its locks, and adds those of the new inode |
| One process keeps opening the file before it closes it | Each descriptor let the next `open` pass the waiter | A descriptor that has passed lets no further one pass |

**What remains.** Requests still pass a waiter in its pauses. Without pauses, a cycle through a lock outside the tree would deadlock (trees.md), and locks without an owner keep the detector from seeing it.

**Cost.** A waiter behind a forgotten holder now delays newcomers for up to as long as it has waited, and so does such a cycle.

**Tests.** `TestAttemptOutlastsHoldersOfAnyDuration`, `TestEnforcedLockBesideIncessantReplacement`, `test_tree_starvation.py`. A first test, with four threads that replaced the file without a pause, passed without the fix, only more slowly.
