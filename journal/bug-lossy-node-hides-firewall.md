# A lossy third node got the healthy end of a link fenced

**Found by** a model-made run of the fault matrix with real daemons.

**Symptom.** One node's firewall dropped a peer's packets while a third node lost 15% of its own. The peer was fenced.

**Cause.** Both ends miss a random number of the lossy node's answers. Any difference outranked the half-open connection that showed the firewall.

**Fix.** Against such a sign, a peer that both ends miss does not count. In the simulator, 11 of 12 such cells fenced the wrong end within 6 seeds, and now none does. Its matrix no longer excuses that.

**Cost.** None. A lossy node that only one end has missed still counts against that end, since it looks like a second faulty link.

**Tests.** `TestFirewallSignOutweighsALossyThirdNode`.
