# Clients took the connections and descriptors that a replay or a peer needed

**Found by** model-made stress tests.

**Symptom.** At `max_connections`, new clients got the slots of holders during a restart, and the node was fenced. Under a descriptor limit of 4,096,
idle connections kept a node from accepting a restarted peer, and it was fenced too.

**Cause.** The limit reserved nothing for inherited sessions, and ignored `RLIMIT_NOFILE`.

**Fix.** Each inherited session reserves one connection for its process. Clients leave 256 descriptors, and 6 for each member.

**Cost.** Fewer clients fit under a low descriptor limit. The daemon and `serve --check` warn of that.

**Tests.** `TestNewClientsDoNotDisplaceAReplay`, `TestClientsLeaveDescriptorsForPeers`.
