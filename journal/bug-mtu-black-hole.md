# One node's MTU black hole got healthy nodes fenced

**Found by** a model-made test of membership.

**Symptom.** A peer that sent a large batch was fenced. With three nodes, most requests then hung.

**Cause.** Each new connection retransmitted the same large segment. Probes are small, so both ends looked alike.

**Fix.** The dial after a timeout limits the segments to 1,200 bytes, so the link recovers and nobody is removed. Membership and admin connections always have that limit. Padded probes would only have chosen the node to fence.

**Cost.** The affected link stalls once for 3 s, and then sends more packets.

**Tests.** `TestConnectionAfterATimeoutHasSmallSegments`.
