# Traffic on other ranges withheld every ticket of a file

**Found by** a model-made test of the engine.

**Symptom.** With 1 ms of latency and contention for other bytes of a file, two deadlocked owners got no ticket in 40 s, so no search started.

**Cause.** A master disclosed no ticket while any grant of the resource was unacknowledged. A waiter that is granted without a ticket is such a grant, so that state sustained itself.

**Fix.** A waiter for a range waits only for the unacknowledged grants that conflict with it, which a bit in the interval tree finds.

**Tests.** The script `range_ticket_beside_other_grant`.
