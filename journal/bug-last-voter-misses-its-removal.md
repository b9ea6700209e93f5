# A voter that missed one update never finished its drain

**Found by** `TestDrainOfAllNodesServesTheLastJob`, once, under the race detector.

**Symptom.** The coordinator removed the last three voters in one view, and exited 9 ms later. One of the others logged "cannot leave the cluster" without end.

**Cause.** The removal is sent once, and again only in the answer to a renewal. Delivery is best-effort, and nobody was left to answer. The log does not show how the update was lost: a failed write to the closed connection would discard it unread.

**Fix.** A coordinator whose exit ends the quorum stays until the addresses of the members that it has just let leave refuse connections, or for 2 s after their removal.

**Cost.** Such a stop takes up to 2 s longer. A member that is cut off for all that time still waits for a quorum or SIGINT.

**Test.** `TestLastVoterLearnsOfARemovalWhoseUpdateWasLost`. `TestKnownIssues/leaving` is expected to fail.
