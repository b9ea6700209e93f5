# The clients' attempts to reconnect kept the next daemon from starting

**Found by** a model-made review of restarts, as a lead.

**Symptom.** With 2,000 connections in 40 processes, on one core with four daemons, a planned restart got the node fenced. The next daemon logged its first line after 5.5 s.
At 23c630f it joined, and was fenced for a late replay.

**Cause.** Each connection tried again every 20 ms, which makes 100,000 attempts a second.

**Fix.** In both clients the delay is half of the time since the daemon's exit, from 20 ms to 1 s, and at most a fifth of the lease. The last attempt is still at the deadline.
That alone made the restart take 4.8 s, but 4,000 connections still failed. So the Go client adds 5 ms for each waiting client of its process.
Two runs with 2,000 connections then took 3.4 and 3.6 s, and two with 4,000 took 8 and 16 s, without a fence.

With 4,096 connections on one core, a restart still got the node fenced, for [another cause](bug-join-examines-every-session.md).

**Cost.** A restart takes up to half of the daemon's absence longer, and up to 1 s with hundreds of connections in one process.

**Tests.** `TestDelayBetweenReconnectionAttemptsGrows`, and Python's `test_delay_between_attempts_grows`.
