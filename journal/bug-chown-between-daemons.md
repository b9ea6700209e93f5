# `chown` between two daemons lost the node's locks

**Found by** a model-made test of operators' procedures.

**Symptom.** After SIGTERM, `chown -R` of the data directory and a start, the node was fenced.

**Cause.** The new change time made `membership.db` count as a copy, whose daemon cannot be a successor.

**Fix.** The change time is ignored if the inode, the birth time and the checksum are those of the last write in this boot, as the record in `/dev/shm` shows. A current copy that is written back in place passes too, and has lost nothing.

**Still open** across a reboot, and without that record. Every other record is in the directory, so a `chown` leaves the same files as an old copy that is written back in place.

**Cost.** None.

**Tests.** `TestChownInTheSameBootIsNoRestore`. `TestChownAcrossARebootIsNoRestore` is expected to fail.
