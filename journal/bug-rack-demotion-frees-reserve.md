# New locks took the memory of a lost rack's groups

**Found by** a model-made test at the limits: one of four racks loses power in a full cluster whose refused clients keep retrying.

**Symptom.** The survivors grew from 64% to 85% of their caps before the fence, and about 1,900 groups then stayed unmastered.

**Cause.** The demotion raises the admission watermark at once, to make room for the rack's groups. Only those that a request waits for arrive before the fence, and the rest up to 5 s after it.

**Fix.** A node remembers the watermark from before the loss, and raises that limit by each group that it rebuilds (`node/pendingrebuild.go`). New locks leave the difference free, as they do other
nodes' excesses. The limit ends a second after the node's directory has nothing left to rebuild and no server of a rack is demoted. The same run then holds 101% of the locks that it had admitted, with every group mastered.

**What failed.** The first version stored the difference, and followed the watermark only in views that changed the absent caps. When joins lowered the watermark, the difference exceeded it and
an empty node refused requests, in 6 of about 480 seeds of `TestSeedsWithRackTakeovers`. Raising the watermark only after the rebuild was rejected without a run: between the fence and then, a cluster that is
70% full would refuse everything.

The second version counted only the rebuilt groups, and took the refill of the shards' backups for a small cost. A model-made test with groups of two files, at 85% of the watermark, then had every new name refused
until the fence. Refilled and reported directory entries now count too (`TestClusterWithRoomAdmitsLocksBesideADemotedRack`).

**Test.** `TestNewLocksLeaveRoomForTheGroupsOfALostRack`; its variant with a demotion fails without the fix.
