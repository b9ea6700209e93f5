# `status` hides a failing quorum file

**Found by** a model-made test: an operator added `quorum_file` in a rolling restart without its directory. `status` showed no problem after the first restart, and the second stopped all service.

**Cause.** A node reported a fault of its disk or of the quorum file only while it had no coordinator.

**Fix.** It reports the fault for as long as that lasts.

**Cost.** In a cluster of over 128 nodes, `status` shows it only if it asks that node, or runs there.

**Test.** `TestStatusNamesQuorumFileErrorOfOneVoter`.
