# A file handle from an earlier mount opened another file

**Found by** a model-made test of file handles after a remount.

**Symptom.** After a crash and a new start of the mount, `open_by_handle_at` with a handle of the old mount opened an unrelated file.

**Cause.** FUSE builds a handle from the node ID and a generation. Each mount counted its IDs from 1, with generation 0.

**Fix.** After the root's, the IDs of a new mount start at a random number below 2^61. A replacement continues its predecessor's. An old handle now fails with
`ESTALE`, which is [still open](bug-mount-open-issues.md).

**Cost.** None.

**Tests.** `TestOldFileHandleOpensNoOtherFile`.
