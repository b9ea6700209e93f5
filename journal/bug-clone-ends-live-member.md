# A clone or a copied configuration ended a live member

**Found by** a model-made test of membership.

**Symptom.** A booted clone of a running node had that node's locks released without a fence, which gave two EX holders. A daemon with a copy of a live node's configuration got that node fenced. The clone of a running virtual machine could also have succeeded it.

**Cause.** The coordinator believed evidence that every copy has: the client registry under another boot ID, and the advertised address. The newest inbound connection became the route to whatever address it named, so the copy also got the replies.

**Fix.** Evidence counts only if the member has no connection left and a dial of its address shows that the joiner is on its machine (`restartproof.go`). While two daemons claim one address, only the dialed one gets its messages. A reboot counts only after the lease has expired, because a clone with the same IP address takes the connections away. [A later fix](bug-clone-passes-for-reboot.md) also has its original fenced.

A model-made review broke the first version twice. A coordinator that could not dial fenced each node that restarted, so any node's dial now counts (`addresscheck.go`). A clone of an only voter verified itself during the original's outage. It now waits until a dial of its address reaches it, and for good once it has seen the original run. A daemon's own dial counted at first, until a clone resolved its host name to loopback.

**Cost.** A restart takes one more handshake. A reboot that takes less than `failure_timeout` waits for the rest. A node that changes its IP address without a stop or a drain is fenced, unless the whole cluster restarts.

**Tests.** `TestCloneNeitherEndsNorSucceedsItsOriginal`, `TestRebootProofCountsOnceTheLeaseHasExpired`, `TestOtherVotersVerifyASuccessorsAddress`, `TestOnlyVoterDoesNotResumeAtAnotherMachinesAddress`, `TestCloneOfOnlyVoterDoesNotResumeDuringAnOutage`, `TestDaemonWithCopiedConfigurationEvictsNobody`. Three tests of admission simulated a reboot that takes no time. They now restart the daemon, with the same limits.
