# A request for several kinds lost its ticket in a delegated group

**Found by** the simulator; a model-made test repeated it with daemons.

**Symptom.** With a restart of the requester, a stalled delegate and then a restart of the master, the request got a new ticket and a later waiter passed it.

**Cause.** The kinds before the waiting one need sequence numbers, which need a recall. The master adopted the request without confirming its ticket, so a rebuild did not collect it.

**Fix.** The master starts the recall and refuses the replay until the running delegates have answered. The requester repeats the replay, which keeps its ticket.

**Cost.** Such a replay waits for a stalled delegate until that is demoted.

**Tests.** The simulator's script `restart_several_kinds_in_delegated_group`.
