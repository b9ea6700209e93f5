# An interval timer starved a blocking `flock` or `fcntl`

**Found by** a model-made review of the journal.

**Symptom.** With a timer of 100 ms, a waiter had no grant in 30 s while three others had 160.

**Cause.** Each signal cancels the request, and the restarted call went to the end of the queue.

**Fix.** A restarted call also queues a reservation, which lasts for 250 ms after each further interruption. A reservation that is granted between two
calls is released at once, and the close barrier withdraws one for which no call waits, so it fails no try-lock. Deferring the signals for longer
was rejected, since it would stop the program's timers.

**Cost.** `loftlock locks` shows such a call as two waiters.

**Tests.** `TestPeriodicSignalsDoNotStarveAWaiter`, `TestAbandonedRestartedCallBlocksNobody`.
