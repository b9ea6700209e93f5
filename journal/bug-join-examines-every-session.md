# A successor with thousands of sessions was too busy to join

**Found by** a model-made test of a restart with 4,096 connections, on one core with three daemons.

**Symptom.** The node was fenced in 5 of 7 runs. The first guess was that the clients' reconnections starved the daemon, but `top` showed the daemon itself at 70% of the core, for 9 s before its join.

**Cause.** Each join request read `/proc` three times for each inherited session, while membership answered no message. A request took longer than the interval between two of them.

**Fix.** The registry stops at the first running session, or at the 16th where it names them. The replay's check for exited clients pauses for four times its own duration.
8 of 8 runs then passed with a replay of 2.6 to 3.8 s, half of them beside a busy loop.

**Cost.** With thousands of sessions, a replay notices a client's exit up to 0.5 s later.

**Test.** `TestJoinRequestDoesNotExamineEverySession`.
