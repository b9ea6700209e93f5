# Hot shots of very small groups stay remote (open)

**Found by** a model-made review of the policy's tests, which checked hot shots for only some shapes of names.

**Symptom.** From 1 s after a shot has moved, these shares of its grants are local on five simulated nodes, where 0.82 to 0.90 are expected: 0.22 to 0.24 with `ocfs2`, `flat` and `binary` names,
0.49 with `gfs2` and `small-directories`, 0.75 with `mixed` and 0.88 with `source-trees`. No answer is wrong.

**Cause.** Such a group gets fewer visits than its move costs, so the policy leaves it.

**What was tried.** [Moving a working set in one batch](working-set-batches.md) made flat names 59% local on 96 nodes, with 5,830 migrations a second. That is the rate at which migrations starve lock traffic, so it was not kept.

**Tests.** `TestHotShotsOfSmallGroupsFollowTheirUsers` is expected to fail. `-all-shapes` gives the figures above.
