# A lookup of a moved directory got `ESTALE` during another rename

**Found by** a model-made reading. Its test turned out to show a second cause, in the source.

**Symptom.** `stat` of a directory that another node had moved failed while the node renamed something else between two directories.

**Cause.** The kernel cannot move a directory's entry during such a rename, and fails the lookup. That happened in two places:

- On the mount, if another mount covered the path. The mount could not make the move itself, and left it to a program's lookup.
- In a source with its own cache of entries. The test's is FUSE; NFS was not available.

**Fix.** A mount by root opens the covered parent by its file handle, and programs get an alias until the move succeeds. A lookup in the source is repeated once the mount's renames and removals have returned.

**Cost.** That lookup waits for those calls.

**What remains.** A user's mount cannot open a handle, so the first cause stays where root or another namespace has mounted over its directory.

**Test.** `TestLookupOfMovedDirectoryBelowOtherMount`, with one subtest for each cause.
