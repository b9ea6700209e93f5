# A lossy third node got the healthy end of a link fenced

**Found by** a model-made run of the fault matrix with real daemons.

**Symptom.** One node's firewall dropped a peer's packets while a third node lost 15% of its own. The peer was fenced.

**Cause.** Both ends miss a random number of the lossy node's answers. Any difference outranked the half-open connection that showed the firewall.

**Fix.** Against such a sign, a peer that both ends miss does not count. In the simulator, 11 of 12 such cells fenced the wrong end within 6 seeds, and now none does. Its matrix no longer excuses that.

**Still open** in 7 of those cells within 40 seeds, and seen once with real daemons. A lossy node that only one end has missed still counts against that end. It looks like a second faulty link, whose own losses can leave the same half-open connection.

**Cost.** None.

**Tests.** `TestFirewallSignOutweighsALossyThirdNode`. `TestFirewallSignOutweighsAnyLossOfAThirdNode` is expected to fail.
