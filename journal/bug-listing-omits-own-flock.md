# `locks` omits the own `flock` of a user

**Found by** a model-made test: a user who is no operator waited in `flock` on a mount of root, and `locks --blockers` found no match.

**Cause.** The listing compared the viewer with the user of the connection, which is the mount.

**Fix.** It also compares the user of the listed process, as the display of labels already did.

**Cost.** One comparison for each lock.

**Test.** `TestUserListsItsLocksOnAMountOfRoot`.
