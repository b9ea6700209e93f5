# After `init`, two members could have the name by which they are fenced

**Found by** a model-made test.

**Symptom.** A replacement that `init --add` gave the name of a running machine joined beside it. Its fence powered off the old machine, and its locks were granted again while it ran.

**Cause.** `init` expanded `{name}` and `{host}` in each node's file, so no daemon told the cluster that its device uses them.

**Fix.** The placeholders stay in the files. One of two namesakes with a placeholder is enough for the check, so earlier files need no change.

**Cost.** None.

**Test.** `TestCreateAndAddFillInEachNode`.
