# A client without a free descriptor could not reconnect

**Found by** a model-made review.

**Symptom.** A Python process at its soft limit on descriptors lost its locks in a restart.

**Cause.** The old socket must stay open until the new one is accepted.

**Fix.** The client raises the soft limit while it creates the socket. A process at its hard limit, which is the only one that a Go program has, is
still [evicted](bug-one-client-fences-node.md). Reserved descriptors would double those of every connection, and another thread could take them.

**Tests.** Python's `test_client_without_a_free_descriptor_reconnects`.
