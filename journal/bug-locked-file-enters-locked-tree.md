# A rename brings a locked file into a locked tree

**Found by** a model-made review of the cases that the page on tree locks lists.

**Symptom.** A file that one job had locked could be renamed into a tree that another job held. Both then held it.

**Cause.** A path lock has the intention locks of its path at the grant, and a mount compared only the locks on the destination and below it.

**Fix.** If the source has holders, the mount try-locks the intention locks of the directories that the file enters, and refuses beside a conflicting tree lock of another job.

**Cost.** One round trip for a rename of a locked file into another directory.

**What remains.** A tree lock that is granted after the rename does not wait for that holder. That would need proxies of intention locks for other nodes' holders,
which [do not last](bug-renamed-file-loses-its-proxy.md). Refusing every such rename would break plain use.

**Test.** `TestChangesUnderPathLocks/EnteredTree`.
