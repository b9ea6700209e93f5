# A rename over a file with several links deadlocked the mount

**Found by** a model-made test in which two nodes replace one name while other processes call `stat` on it. An earlier fix of link counts had caused it.

**Symptom.** The rename never returned, and its directory stayed locked on all nodes.

**Cause.** A lookup of the replaced file delayed its reply until the rename had ended. The rename invalidated that file's attributes, and repeated the notification until the kernel had the inode, which only that reply would create.

**Fix.** A notification no longer waits for such a reply, and the kernel may not cache the reply's attributes.

**Cost.** One more request after such a lookup.

**Test.** `TestLookupBesideRenameOverLinkedFile`.
