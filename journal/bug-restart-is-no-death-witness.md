# An only voter asked for `fence ack` although the dead nodes had restarted

**Found by** seed 937 of `TestRandomFaultsWithStops`. It was not reproduced with real daemons.

**Symptom.** Under `lease` fencing, all other members of an only voter died and restarted. None could join again.

**Cause.** A restart [replaces the witness of a death](bug-only-voter-outage.md) only if the coordinator's own dial had reached the new daemon. The coordinator omits that dial if another node has verified the address.

**Fix.** Either proof counts. The lease must still have expired.

**Cost.** None.

**Tests.** That seed.
