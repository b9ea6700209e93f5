# The healthy end of a broken link was fenced

**Found by** a model-made test of membership.

**Symptom.** A firewall rule toward one peer got that peer fenced. A coordinator that could make no new connection fenced a node that restarted. In the simulator, a lossy coordinator's stalled connection got the other end fenced, and so did repeated pauses of 2.5 s beside a second fault.

**Cause.** The ends tied, and the tie-break ignores the cause. Probes named the predecessor, so nothing showed that other voters reached its successor. Pauses counted as outages.

**Fix.** A node whose dial fails tests for a local cause (`transport/localblock.go`), which counts against it. A successor without a coordinator answers its predecessor's probes, which causes a handover. A coordinator's losses toward other members count against it, and a tie waits until lock traffic is overdue too. A member reports its own pauses of up to 3 s, which are subtracted.

An inbound or TCP-only rule was first thought to leave no sign. But the SYN packets of the other direction pass, so one end has a half-open connection, whose retransmission count shows whether its own machine drops the SYN-ACK (`transport/halfopen.go`). That breaks a tie. Reading `TCP_INFO` after each failed dial was tried too, and missed an outbound `reject`.

**Still open** for a switch that drops one link's packets, a TCP-only rule for both directions, and a rule that answers with a reset. With a drop in both directions, every node receives the same packets whichever end's port has the rule. Relaying lock traffic through a third node would avoid the choice, and was not built.

**Cost.** A failed dial sends empty UDP datagrams to the peer port. While a peer misses probes, the daemon reads `/proc/self/net/tcp` twice a second. A tied link that a handover has exposed is judged up to 3 s later.

**Tests.** `TestRules`, `TestBlockedDatagramIsLocal`, `TestFailureOfAllNewConnectionsIsLocal`, `TestCoordinatorHandsOverForASuccessorThatItCannotReach`, `TestMatrixRegressionSeeds`. `TestFaultPairs` no longer exempts the pauses. `TestFirewallRuleShowsTheFaultyEnd` and `TestInboundFilterCostsItsOwnNode` cover the half-open connections, and both fault matrices require the faulty end where one exists. `TestKnownIssues/switch` is expected to fail.
