# `serve --check` accepts a restart that the members refuse

**Found by** a model-made test: after a new `role`, the restart lost the locks of the node. With the last key of a rotation, a member that had missed the second round was fenced. A new `name` that another member has was found by reading.

**Cause.** The check compared neither role nor name, and made its handshake only with the daemon of its own node.

**Fix.** It compares all three with the status of the members. A member with one key reports no ID, so it is taken to have the key with which the running daemon signs.

**Cost.** A new name that another member has is refused also if no fence device uses names. Nothing is compared if the running daemon gives no status. The rules repeat those of the coordinator, since asking it would change the protocol.

**Test.** `TestCheckRefusesNewRoleAndDuplicateName`, `TestCheckRefusesKeyTwoRoundsFromAMember`.
