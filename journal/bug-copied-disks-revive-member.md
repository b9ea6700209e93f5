# Restored copies of several voters revived a removed member

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** Under `lease` fencing, node 4 was cut off and removed, and its lock was granted again. After a restore of the voters' data directories, its `run` continued with the lock and exited 0.

**Cause.** Each voter knew that its database was a copy, but treated that like a power loss.

**Fix.** A voter on a copied or empty disk checks whether the other disks that are no copies meet every quorum. If not, it stores the last epoch of its log, which every message carries. Each coordinator then removes the members under `lease` fencing that joined up to that epoch. Members with an agent stay, since a lost removal has stopped them.

Refusing to start was rejected: one machine that is gone for good would force a `recover`. [Block-level snapshots](bug-undetectable-restores.md) stay open.

**Cost.** Moving a majority of the voters' data directories at once ends the locks of all members under `lease` fencing.

**Tests.** `TestCopiedDisksReviveNoRemovedMember`. `TestOneCopiedDiskRemovesNoOtherMember` is the control.
