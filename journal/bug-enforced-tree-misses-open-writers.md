# An enforced tree lock did not wait for some writers

**Found by** a model-made test. The manual had listed these cases as not covered.

**Symptom.** `archive` ended with status 0, and deleted what a writer then wrote, if the writer's directory had been renamed since its `open`, or its node had mounted only a subdirectory of the tree.
The same holds for a file that was moved into the tree while it was open.

**Cause.** A handle kept the access locks of the entries that led to it at the `open`, and only those below its mount's root.

**Fix.**

- Each mount already follows the rename of a directory before that returns. It now also replaces the access locks of its handles.
- A mount also holds a lock for each directory above its source: by inode number if it can see that directory, and else by its path in the file system. An enforced tree lock takes both names.
- No mount learns where another node has moved or linked a file. That would take one more lock for each open file, and a barrier for each rename. Instead the holder's mount looks for another program's writer
  when the job opens a file or removes its last link, and fails the call with `EBUSY`. A wait there could deadlock, since the writer may need another file of the tree.

**What failed.** A process keeps its job's access locks after its release, and would have been refused too. The mount now confirms the tree lock before a refusal.

**Cost.** One query for each file that the job of an exclusive enforced tree lock opens or removes. One more lock for an enforced tree lock, and a few for each mount. The rename of a directory visits each handle of the mounts that know it.

**Tests.** `TestEnforcementBesideNameChanges`: `RenamedDirectory`, `UncoveredWriters`. `TestEnforcedTreeCoversMountOfSubdirectory`, `TestFormerHolderOfEnforcedTreeOpensAnyFile`.
