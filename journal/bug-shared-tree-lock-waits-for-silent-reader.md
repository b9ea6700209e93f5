# A shared tree lock waits for a silent node that has only read

**Found by** a model-made test. It is open.

**Symptom.** A worker has recently locked a file below a directory for reading, holds nothing, and falls silent. `run -s --tree` of that directory waits for its fence.

**Cause.** A reader's intention is CR, a writer's is PR, and a shared tree lock's guard is CW. The delegation that the CR request brings also lets the worker grant PR, so the master cannot know that it has no writer.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| Intentions without delegation | Each path lock of the cluster would ask the master of the root's name |
| Separate names for readers and writers | An exclusive guard would hold one name while it waits for the other, and a reader's job could then no longer pass it at once to write |
| A delegation has a highest mode, which a PR request raises at the master | It fits, but changes the peer protocol, the readahead and the models of delegation |

**Test.** `TestSharedTreeGuardPassesSilentDelegateThatHasOnlyRead`, which is expected to fail.
