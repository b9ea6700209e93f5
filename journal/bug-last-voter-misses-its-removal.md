# The last voter of a drained cluster never exited

**Found by** `TestDrainOfAllNodesServesTheLastJob`, once, under the race detector.

**Symptom.** Two of three voters left. The third logged "cannot leave the cluster" without end.

**Cause.** The first coordinator proposed the removal of the other two just before its exit. The next one committed that entry before it served anybody, found no member, and exited within a millisecond.
The third voter had not learned of its removal, and had nobody left to ask.

**Fix.** A coordinator whose exit ends the quorum stays for the first 2 s of its term, if that began with an unpublished change.

**Cost.** Such a stop takes up to 2 s longer.

**Test.** `TestLastMembersLearnOfARemovalFromThePreviousTerm`.
