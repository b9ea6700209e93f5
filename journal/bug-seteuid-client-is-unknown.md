# A client that used `seteuid` could not replay

**Found by** a model-made test of the clients, after [the check of a peer](bug-mount-link-credentials.md) was added.

**Symptom.** The replay was refused as that of another process, and the node was fenced.

**Cause.** A process counted as the peer only if it had the user ID of its `connect` at its first request.

**Fix.** That rule guards against a reused PID, so it is skipped where the PID is certain: for a process that is older than the daemon, or that
`SO_PEERPIDFD` shows running at the accept.

**Cost.** Before Linux 6.5, a new process that gives up its user ID between its `connect` and its first request is still unknown.

**Tests.** `TestPeerMayChangeItsUser`.
