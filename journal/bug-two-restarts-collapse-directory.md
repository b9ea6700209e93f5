# Two restarts at once put a large directory into one group

**Found by** a model-made test of the engine.

**Symptom.** Two nodes with 80,000 locks each in one directory were restarted together. The first fragment outgrew every node, and both were fenced.

**Cause.** One of them mastered that fragment, and only they had its seal. A partial copy is sealed anew only if it awaits one predecessor.

**Fix.** A planned restart first moves its sealed fragments to other nodes; see [bug-restart-loses-value-block.md](bug-restart-loses-value-block.md).

That does not help if those daemons crash together, or if all nodes restart at once, which a model-made test showed with five nodes at 36% of their caps.
So a daemon also saves its seals in `<socket>.seals`: at a planned exit, and at the first lease renewal after a change. A stamp in the mapped file of idle flags is cleared before
any seal lock is released, so a successor reads only seals that its predecessor still held. Its replays say that it has one. A partial copy without a seal asks for it, and takes it
if it contains all of the copy's files. Without that check, a file that another successor had replayed into the parent was granted twice.
The simulator's seed 5,004,042 then did the same after that successor had finished and exited, and the copy had been rebuilt without its files. So the file also lists the members
that had finished their replay, and a seal is offered only while every predecessor in the view is among them (`TestSavedSealIsNotOfferedAfterExitOfOtherSuccessor`).

With five nodes of 32 MiB and 200,000 locks in one directory, a SIGTERM restart of all made two request their fence. With the saved seals none did, after SIGTERM or SIGKILL (one run each).

**Cost.** A file with the size limit of the saved locks, and one postponement of the replay for each level of the directory. The new peer message `SavedSeal` goes only to a master that has asked for it.

**Rejected on paper.**

| Design | Obstacle |
|---|---|
| A new seal for several predecessors | The first successor to finish could take a file in a child that another has yet to replay |
| Seal only a copy that would not fit otherwise | The filter has room for 1,024 files. Made later, it contains every name |
| Seal if all nodes have restarted, since every child is then a partial copy | The view does not show whether a child was rebuilt before the last exit |

**Open.** It still happens if a successor without the saved seal replays a child's file first: after a crash between a change of the seals and the next save, after a crash with the socket's
directory outside tmpfs, beyond the file's limit, or after a daemon of an earlier release. A master of an earlier release restores no seal.

**Tests.** `TestPlannedRestartsKeepDirectorySplit`, `TestRestartOfAllNodesKeepsDirectorySplit`, `TestSavedSealsKeepDirectorySplit`, `TestSavedSealIsIgnoredAfterReplayOfChildFile`,
`TestSealReleaseIsReportedBeforehand`, `TestSavedSealsNeedACurrentStamp`. `TestTwoCrashesKeepDirectorySplit`, whose daemons save nothing, is expected to fail.
