# A worker chose a program that the coordinator ran as root

**Found by** a model-made test.

**Symptom.** An unprivileged worker named `/usr/bin/touch` as its fence device, and lost power. The coordinator ran it as root. The key for that is in every cloud image.

**Cause.** A member's fence configuration came from that member, and was run unchecked. The same held for `post_fence_command`, for parameters such as `password_script`
and `ipmitool_path`, for the reservation program and the status action among the traits, and for a name or host inside the coordinator's own `post_fence_command`.

**Fix.** The coordinator compares each command with its own and with `[[fence.allow]]`, at the join and before each run. The role does not matter, since a node chooses that too.

Equality after the placeholders was rejected: files that `init` has written have none left, and outlets or passwords differ by node. So numbers, names and hosts may
differ, and so may a fixed list of parameters that name no program or file. That list comes from the metadata of Debian's agents.

**Not covered.** A holder of the key can still lie in the lock and membership protocols, and can send an allowed agent with its credentials to another address. Only separate keys would prevent that.

**Cost.** A cluster whose nodes have different commands needs `[[fence.allow]]` on its servers.

**Tests.** `TestAllowlistAcceptsOnlyWhatIdentifiesAMember`, `TestCoordinatorRunsOnlyTheProgramsThatItAllows`.

**After an upgrade.** A second model-made test upgraded a cluster whose worker has its own agent, without `[[fence.allow]]`. Only the coordinator's log said that it could not fence that worker.
`status` now names each such member, and the upgrade has the step. `serve --check` cannot refuse it: the running daemon of the earlier release shows no member's devices, and holds the lock on `membership.db`.
