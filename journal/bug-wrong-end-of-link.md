# The healthy end of a broken link was fenced

**Found by** a model-made test of membership.

**Symptom.** A firewall rule toward one peer got that peer fenced. A coordinator that could make no new connection fenced a node that restarted. In the simulator, a lossy coordinator's stalled connection got the other end fenced, and so did repeated pauses of 2.5 s beside a second fault.

**Cause.** The ends tied, and the tie-break ignores the cause. Probes named the predecessor, so nothing showed that other voters reached its successor. Pauses counted as outages.

**Fix.** A node whose dial fails tests for a local cause (`transport/localblock.go`), which counts against it. A successor without a coordinator answers its predecessor's probes, which causes a handover. A coordinator's losses toward other members count against it, and a tie waits until lock traffic is overdue too. A member reports its own pauses of up to 3 s, which are subtracted.

**Still open** for an inbound rule, or one that matches only TCP. Both ends then see what they would see if a switch dropped the packets, so nothing shows the faulty end. Relaying lock traffic through a third node would avoid the choice, and was not built.

**Cost.** A failed dial sends empty UDP datagrams to the peer port. A tied link that a handover has exposed is judged up to 3 s later.

**Tests.** `TestRules`, `TestBlockedDatagramIsLocal`, `TestFailureOfAllNewConnectionsIsLocal`, `TestCoordinatorHandsOverForASuccessorThatItCannotReach`, `TestMatrixRegressionSeeds`. `TestFaultPairs` no longer exempts the pauses. `TestKnownIssues/inbound_filter_toward_one_peer` is expected to fail.
