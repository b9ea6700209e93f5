# Two restarts at once put a large directory into one group

**Found by** a model-made test of the engine.

**Symptom.** Two nodes with 80,000 locks each in one directory were restarted together. The first fragment outgrew every node, and both were fenced.

**Cause.** One of them mastered that fragment, and only they had its seal. A partial copy is sealed anew only if it awaits one predecessor.

**Fix.** A planned restart first moves its sealed fragments to other nodes; see [bug-restart-loses-value-block.md](bug-restart-loses-value-block.md).

**Open.** It still happens if those daemons crash together, or if all nodes restart at once. A new seal differs from the old one, so with two predecessors the first successor to finish could take a
file in a child that the other has yet to replay. A design that held such requests back needed every child's master to refuse waiters that it has no record of, which a daemon of
the previous release would not do. It would have put exclusion at risk, and was not built.

A model-made test then repeated it with a planned restart of all five nodes at 36% of their caps. Three more designs were examined on paper, and none was built:

| Design | Obstacle |
|---|---|
| Seal only a copy that would not fit otherwise, so that smaller directories keep the present path | The filter has room for 1,024 files. Made later, it contains every name |
| Seal if all nodes have restarted, since every child is then a partial copy | The view does not show whether a child was rebuilt before the last exit, and so awaits fewer predecessors |
| Write the seals to the run directory before a planned exit | It needs a file format, and a check against the files that a successor without the seal has replayed. It is the most promising |

**Tests.** `TestPlannedRestartsKeepDirectorySplit`. `TestTwoCrashesKeepDirectorySplit` is expected to fail.
