# A power loss soon after a clean start made a disk count as a copy

**Found by** a model-made reading of the code, and reproduced with daemons on loop devices.

**Symptom.** Three voters were stopped and started in turn, and lost power seconds later. Under `lease` fencing, a healthy fourth node then lost its lock, because "several voters have started on copied disks".

**Cause.** A clean stop syncs a closed stamp. The next daemon synced its new database but not the new stamp, so for about 30 s the disk had a closed stamp of another file.

**Fix.** The stamp that replaces a closed one is synced before the database changes. `MarkAsCopy` had the same omission.

**Cost.** One more `fsync` in the first write after a clean stop.

**Tests.** `TestClosedStampIsReplacedDurably`, which needs `cachestat` (Linux 6.5).
