# One connection that did not read made every large listing of its node fail

**Found by** a model-made stress test.

**Symptom.** `loftlock locks` failed with "unread replies fill the daemon's buffers" for as long as that connection lasted.

**Cause.** One connection could take the whole limit that all shared.

**Fix.** A connection with unsent output gets only half of the limit, and the largest output does not count against the others. The error names the
process.

**Cost.** The buffers can exceed their limit by two answers, within the cap. Many such connections can still fill them.

**Tests.** `TestUnreadAnswersDoNotBlockAnotherClientsListing`.
