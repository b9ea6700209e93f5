# A reused inode number is reported as a changed path (open)

**Found by** a model-made test of two disjoint sets of 1,000 frames on ext4.

**Symptom.** Both jobs replace their frames, and the second gets status 76 or `PathChangedError`.

**Cause.** A set keeps only 256 files open, or 64 in Python, but holds the inode's name of each. Another job's new file reuses a freed number, and its release takes the set for a holder.

**Options.** None was built.

| Option | Obstacle |
|---|---|
| Keep every file open | Each replaced frame keeps its space until the job ends, and on NFS becomes `.nfsXXXX`. Python often has only 1,024 descriptors |
| Ignore a holder whose grant precedes the file's birth time | Ages in dumps can be 1 s off, and NFS reports no birth time |
| Publish a hash of the file handle with the inode's name | A further name or label for each file. Two exports give different handles, which would hide real renames |

**Test.** `TestReusedInodeOfLargeSetIsNoPathChange` is expected to fail.
