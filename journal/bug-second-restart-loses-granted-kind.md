# A second restart sent a request for several kinds to the end of its queue

**Found by** the simulator, in 1 of 30,000 seeds with overlapping faults.

**Symptom.** A request lost a kind that it had been granted, and got a new ticket.

**Cause.** The awaited kind was granted during a restart, and the next kind then waited without a ticket. The client got no `Queued` event, and replayed the handles of the daemon before last.

**Fix.** The successor repeats the `Queued` event with its own handles.

**Tests.** The script `second_restart_keeps_granted_kind`.
