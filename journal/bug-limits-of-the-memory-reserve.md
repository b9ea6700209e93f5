# Refusals at the limits of the memory reserve (open)

**Found by** model-made simulations of full clusters.

**Symptom.** After more deaths than the reserve covers, groups stay unmastered until memory is freed. And a node whose own clients' locks reach its requester limit is refused although the cluster has room.
No lock is lost, no cap is exceeded, and each refusal has a retry hint.

**Cause.** The survivors' caps cannot hold the state of a full cluster after any number of deaths. And a lock's record on its own node is the one from which a rebuild restores it, so it cannot move.

**Fix.** None. A reserve for f deaths among N nodes admits at most (N − f) / N of the caps, so a cluster that covers every f holds no more than one node. With the records on other nodes, the death of
those and of the master would end a lock whose holder still runs. [A large group without a standby](bug-restart-leaves-no-standby.md) is fixed.

**Tests.** `TestFullClusterOutlastsMoreDeathsThanItsReserve` and `TestOneNodeMayUseHalfOfTheCluster` are expected to fail.
