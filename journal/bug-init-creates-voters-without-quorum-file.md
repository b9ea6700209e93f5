# `init` creates several voters without a quorum file

**Found by** a model-made audit of the defaults. Only a quorum file detects the restore of several voters' snapshots, which can give a lock two holders. `init` printed a note, and created the cluster without one.

**Fix.** It refuses before it writes anything, unless `--no-quorum-file` is given. It cannot choose the path itself, since it does not know the shared storage. `--in-place` is for trials, and is exempt.

**Not covered.** Existing clusters, and one that is created with one or two nodes and gains voters later. `init` prints the note for that one.

**Cost.** A script that calls `init` for three or more nodes needs one of the two options.

**Test.** `TestInitRefusesSeveralVotersWithoutAQuorumFile`.
