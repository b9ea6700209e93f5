# A restart while name servers were silent got a node fenced

**Found by** a model-made review of the fix for [a silent name server](bug-silent-name-server.md).

**Symptom.** With all name servers silent, a restarted daemon was fenced after 15 s, and in a cluster of two its peer could be. With host names in `listen` and `metrics.listen`, one silent server was enough.

**Cause.** The last results of lookups ended with the process, and a successor dials all its peers. The two listen addresses were resolved with the system's timeout of 5 s each.

**Fix.** The results are kept in `<socket>.hosts`. Listen addresses use the peers' resolver, and after 1 s their last result, if it is still an address of the machine.

**Cost.** One small file in the socket's directory, only with host names. The first start after an upgrade or a reboot still needs a name server. Above 256 members, the file has only the peers that the node has dialed.

**Tests.** `TestLookupResultsOutliveARestart`.
