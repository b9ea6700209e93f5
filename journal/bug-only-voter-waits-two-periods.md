# An only voter needed two epoch periods after a power loss

**Found by** a model-made review of loosened tests. **Symptom.** Service resumed after up to 4.1 s instead of 3 s.

**Cause.** After the skip to the epoch limit, the predecessor's removal and the admission each waited for a period of 2 s.

**Fix.** At that limit, an only voter with a restart proof joins in the view that removes its predecessor, if no other member is dead.

**Cost.** The invariant that no node joins in a view that removes a fenced one exempts an only voter, whose failure stops the recovery either way. `TestTwoOfThreeVotersRestart` still needs two periods.

**Tests.** `TestRestartOfOnlyVoterKeepsMembers` and `TestOnlyVoterSkipsLostEpochsAndLateChanges` allow 3 s.
