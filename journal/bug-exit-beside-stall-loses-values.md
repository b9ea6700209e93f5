# An exit beside a short stall lost value blocks

**Found by** a model-made test of restarts.

**Symptom.** A node without clients got SIGTERM while another was stalled for 3 s. About 40% of the value blocks that it mastered became invalid. A restart with locks could lose them too.
A node that got SIGTERM during its own stall of 5 s lost all of them.

**Cause.** No group moves while its directory is silent, and both handovers gave up after 2 s. That is right beside a daemon that has exited: it may be started only after this exit, and would be fenced meanwhile.
A stop also gave up at once if the node was suspended.

**Fix.** While the node has a connection to every member, none has exited, and both handovers wait for a silent one. A stop then also discounts its own stall, and gives a suspension 2 s. Before a restart, the wait also ends once the last renewal is two thirds of `failure_timeout` old, so that the clients still wait for the next daemon.

**Cost.** Such an exit takes up to `drain_timeout`. Beside a member that has exited, or whose connection has timed out, value blocks can still become invalid.

**Tests.** `TestExitBesideAStalledNodeKeepsValueBlocks`, `TestShutdownAfterAnOwnStallContinuesTheHandover`. `TestHandoverBesideAnExitedPeerKeepsValues` is expected to fail.
