# An interval timer starved a blocking `flock` or `fcntl`

**Found by** a model-made review of the journal.

**Symptom.** With a timer of 100 ms, a waiter had no grant in 30 s while three others had 160.

**Cause.** Each signal cancels the request, and the restarted call went to the end of the queue.

**Fix.** A restarted call waits through a reservation, which lasts for 250 ms after each further interruption. A reservation that is granted between two
calls is released at once, and the close barrier withdraws one for which no call waits, so it fails no try-lock. Deferring the signals for longer
was rejected, since it would stop the program's timers.

Such a timer also hid a deadlock, since no request reached `deadlock_timeout`. A model-made review found that the first version left this: it queued
the call beside a reservation without an owner. Both cannot have the owner, or a waiter between them would close a cycle.

**Tests.** `TestPeriodicSignalsDoNotStarveAWaiter`, `TestAbandonedRestartedCallBlocksNobody`, `TestPeriodicSignalsHideNoDeadlock`.
