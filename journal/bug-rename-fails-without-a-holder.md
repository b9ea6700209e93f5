# A rename on a mount fails or is slow without a holder

**Found by** model-made tests of the [fix for renamed files](bug-renamed-file-loses-its-proxy.md), which had caused all of these.

| Symptom | Cause | Fix |
|---|---|---|
| After a writer's exit, `mv` and `ln` of its renamed file failed with `EBUSY`, and `run -n` of its missing file with a conflict. That lasted 1 s, or minutes if the process had many other proxies | Only a poll of a sample ended the proxy. A change passed no barrier, and a missing file had none | Each proxy holds a barrier for its name. A change passes those of the holders that it has found before it refuses, and so does a client's try-lock of an entry |
| `mv` of a file failed for as long as a set with that file waited for another member | The set had the entry and not yet the inode, like a writer that has created the file | The mount asks whether the holder is a `run` with a waiting request |
| The rename of a directory took seconds beside a set of 60,000 files elsewhere | It listed all entries and inodes that the writers' nodes held | It lists the entries of the affected directories, unless there are over 15. The rename took 59 ms in one run |
| The save of a file with several links waited for an idle worker that was silent | The search for its other links asked all members | It asks the nodes that hold the intention lock above all paths, if there are at most 16 |
| A rename or link failed beside more than 2,048 readers | The holders that a dump omits counted as exclusive | A shared try-lock shows that none of them is a writer |

**Cost.** A refusal takes a second attempt, and up to 1 s more beside a silent mount. The proxy of an existing file's entry holds two barriers. The query for the intention lock above all paths recalls its delegations.

**What remains.** A waiting set of a Go, C or Python program still makes that rename fail. Such a process can write under one lock while it waits for another, and nothing in a listing tells the two apart.
The file's change time would, but only with a margin for the server's clock that excludes recent files.
The rename of a directory still fails beside that many locks if one of them is a writer's.

**Tests.** `TestChangesUnderPathLocks/FinishedWriter`, `/WaitingSet` and `/ManyReaders`, and `TestSaveOfLinkedFilePassesSilentWorkerWithoutLocks`. The listing's time has no test; `/LargeSet` and `/LaterFiles` check its result.
