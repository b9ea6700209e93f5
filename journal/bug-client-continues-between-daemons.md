# A stopped client that continued between two daemons lost its locks

**Found by** a model-made review of the [saved locks](bug-stopped-client-is-evicted.md).

**Symptom.** A holder was stopped through one restart, and continued during the next one, while no daemon ran. It reported the loss of locks that the cluster still kept.

**Cause.** A client waits for at most 40% of `failure_timeout` beyond its last lease, and that was the first daemon's. So it made one attempt.

**Fix.** A daemon with proxies writes each lease deadline to `<socket>.lease`, with the inode numbers of their owners' old sockets. A client that finds its own after its last attempt counts the same timeout from that deadline.
The file also lists a client whose socket is full, as after a stop of some minutes, since that misses its leases too.
It has no tokens, since all users can read it. A longer wait for all clients was rejected: it would report a real loss after another node's grant.

**Cost.** One small file write for each renewal while a proxy exists. Both the daemon and the client must be of this release.

**Tests.** `TestLeaseIsPublishedForAClientWithAFullSocket`, `TestStoppedClientThatContinuesBetweenTwoDaemonsKeepsItsLock`, `TestStoppedClientThatContinuesWithoutADaemonLearnsOfItsLossInTime`, and Python's `test_stopped_holder_continues_between_two_daemons`.
