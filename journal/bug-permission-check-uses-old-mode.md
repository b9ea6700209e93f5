# A permission check used the mode from before another node's `chmod`

**Found by** a model-made search for other replies that can be overtaken, and independently by a model-made test of permissions.

**Symptom.** After `chmod` had returned on another node, `access` gave the result for the old mode, in both directions: in 953 of 2,099 calls while the file was
written on the same node, in 150 of 1,587 with a writer on a third node, and in 63 of 1,694 for a directory that a third node changed.

**Cause.** `fuse_change_attributes` discards a reply that a write or an invalidation has overtaken, and `fuse_permission` then uses the mode that it has. The mount assumed that the kernel had the mode of its last reply.

**Fix.** After a reply with a new mode or owner, the next GETATTR first makes the mount's own `stat` calls until the kernel has it, as for the size. None of 7,072 calls was then wrong. The random test
then showed that the kernel discards every reply during a local truncation, so the GETATTR also waits for that.

**Cost.** At least one `open_by_handle_at` and one `statx` after each such change.

**What remains.** A mount by a user other than root reaches only
a file that the caller has open; there the source still checks each `open`.

**Test.** `TestPermissionCheckBesideChanges`.
