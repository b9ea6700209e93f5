# A restarted node used up the memory reserve

**Found by** two model-made tests of [the earlier fix](bug-returning-node-uses-reserve.md).

**Symptom.** In a full cluster of five, a node was restarted, or its drain was canceled, and its clients locked until they were refused. The others stayed at 81 to 87%, and the next death left about 400 groups without a master.

**Cause.** The first summary of the load decided for the daemon's whole life, and it predated the rebuild of the predecessor's groups. A drain was not considered.

**Fix.** With each summary, a node computes by how much the others together exceed their admission watermarks, and its clients must leave that much free (`node/reserve.go`). For 10 s after its replay or drain it
assumes that they have received all that it has lost, since their reports lag. A summary includes the node's own usage at an unknown time, so it subtracts its recent peak before it starts to refuse.

**Cost.** If the cluster was full, such a node can refuse its clients for those 10 s although other nodes have released locks.

**Tests.** `TestNodeThatHasLostItsGroupsLeavesTheReserveFree`, `TestEmptyNodeAdmitsNothingWhileOthersUseTheReserve`, `TestStaleSummaryRefusesNothingAfterARelease`.
