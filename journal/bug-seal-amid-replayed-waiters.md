# A seal that arrived amid replayed waiters reordered them

**Found by** reading, and shown by a model-made test.

**Symptom.** If a directory's seal was first needed for one of thousands of replayed waiters, many of them got new tickets.

**Cause.** A redirected waiter was sent again behind the request for the seal, while later ones went straight to the child. A child without records keeps a ticket only if it is the highest so far.

**Fix.** From a seal's arrival, no waiter is submitted until each one in flight is adopted or, after its redirection, back among the deferred ones.

**Tests.** `TestSealAmidReplayedWaitersKeepsTheirTickets`.
