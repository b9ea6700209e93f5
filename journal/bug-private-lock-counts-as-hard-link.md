# An unrelated lock in a private directory fails a lock on a hard-linked file (open)

**Found by** a model-made test with two users.

**Symptom.** `run` on a new file with two links fails with 65 after 10 s, while another user holds an older lock in a directory with mode 0700.

**Cause.** A locked path that the caller cannot examine may be a link, and nothing lists the links of a file.

**Options.** None was built. Counting the links in the file's own directory would clear only files that have all of them there. In general the holder's node must examine the path.

**Test.** `TestUnrelatedInaccessibleLockIsNoHardLink` is expected to fail.
