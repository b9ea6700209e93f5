# A silent name server got healthy nodes fenced

**Found by** a model-made test of operators' procedures.

**Symptom.** With host names and a silent first name server, no node could open a connection. An outage of 3 s fenced a node, and the coordinator's death stopped the cluster for a minute.

**Cause.** Each dial resolved the name within its 2 s, and the resolver asks the second server only after 5 s.

**Fix.** A lookup outlives its dial. After 0.1 s it is repeated with 0.25 s for each server, and dials use the host's last result. A cluster that connects all pairs of nodes resolves each member when it joins.

**Cost.** While lookups are slow or fail, a dial can go to a host's previous IP address.

**Tests.** `TestDialDoesNotWaitForSilentNameServer`, `TestLastLookupResultServesOnlyWhileNameServersAreSilent`, `TestDialTriesEachIPAddress`.
