# `stat` gave old attributes for 1 s after a change on the same node

**Found by** a model-made test with several processes that poll a directory.

**Symptom.** After `mkdir`, `rename` or `setfacl`, about 1% of the calls got the previous time, link count or mode.

**Cause.** For these changes the kernel marks its attributes invalid without advancing `attr_version`. So it cached a reply that the change had overtaken.

**Fix.** The mount invalidates the attributes before it answers such a change or a writeback, which advances that version.

**Cost.** One notification for each changed inode.

**Test.** `TestOwnChangeOvertakesReply/Mkdir` and `SetXAttr`.

A later failure of `Mkdir` had [another cause](bug-stat-beside-kernel-update.md).
