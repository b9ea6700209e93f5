# An eviction that could not succeed killed other processes

**Found by** one failure of `TestClientThatCannotReplayLosesOnlyItsLease`, whose stopped holder either had a valid lock or had exited. The assertion did not say which.

**Search.** 2,160 staged evictions had shown no valid lock, and under `lease` fencing the holder's own daemon sends no signal. The holder is a child of the test's process, which is also the client of other tests' daemons.
One of those, with `agent` fencing, evicts that process. It is an ancestor of the daemon, so the eviction fails, but it first killed every other process with the connection. A child has all descriptors of its parent between fork and exec.

**Fix.** `killClients` returns before it signals any process if one of them is protected. The node is fenced as before.

**What is not proven.** The kill is reproduced with a child that keeps the descriptor. That the one failure had this cause is an inference: no other path to that holder was found, and the short window has never been hit on purpose.
The test now has two assertions, and logs how the holder ended.

**Test.** `TestEvictionThatCannotSucceedKillsNoProcess` fails without the fix.
