# Parallel planned restarts invalidated value blocks

**Found by** a model-made test of restarts.

**Symptom.** Four of five nodes got SIGTERM together. Up to 111 of 300 value blocks then read as invalid, although the fifth node had room for all.

**Cause.** A node in its own handover rejects each offer, but was drawn again as a target until the eight passes were used up. And a node that had accepted a group just before its
handover did not see it, since the copy was still empty, and exited with it.

**Fix.** A handover avoids the members that have not taken a group, as long as another can be asked. A pass that finds a new such member does not count. A node in a handover declines the end of a transfer.
The same test then lost none in 16 rounds, against losses in 6 of 8 before.

**Cost.** Up to one more pass for each member.

**Tests.** `TestHandoverFindsTheOnlyNodeThatStays` and the script `handover_ends_incoming_migration`.
