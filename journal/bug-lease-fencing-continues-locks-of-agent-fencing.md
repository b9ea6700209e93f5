# A restart with `lease` fencing continues the locks of `agent` fencing

**Found by** a model-made test. A node with a `--passthrough` mount restarted its daemon with `method = "lease"`. A job locked and mapped a file, the daemon
stalled, and after the lease the job's store replaced the next holder's synced data.

**Cause.** The client kept the method of its first daemon, so the mount's check of each `open` never applied. That check is also too late for a file that is
mapped already, and for a command that `run` has allowed to become another user. Nothing but an agent stops those.

**Fix.** A daemon records the method `agent` beside its socket. With `lease`, `serve` and `serve --check` then fail while a client of the registry runs. A client that is
not in the registry takes the method from each daemon that it connects to.

Ending the mount when it meets such a successor was rejected: mappings outlive their mount, and the successor's fence would be the lease.

**Cost.** That change of the method needs a drain. Without one, and without `serve --check`, the node is fenced by its previous agent, as after any invalid configuration.
The previous release writes no record, so the first restart of an upgrade must keep the method.

**Tests.** `TestLeaseFencingContinuesNoLockOfAgentFencing`, `TestClientWithoutLocksLearnsOfLeaseFencing`.
