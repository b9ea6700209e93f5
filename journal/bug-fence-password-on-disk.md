# The voters stored every member's fence password

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** A literal `password` of a device was readable in each voter's `membership.db`, and so in its backups.

**Cause.** A node sends its devices with its join, and the voters stored the replicated state as it was.

**Fix.** The storage encrypts the credentials with a key from `cluster.key`, in the applied state and in the log's entries. A holder of that key can ask a voter for its log anyway. Messages stay as they were, so a coordinator of an earlier release still fences during an upgrade. Encrypting the whole state was rejected, because the data directories must open after a change of the key.

**Cost.** After such a change, the fence of a daemon from before it fails with an error that asks for `fence ack`. A database with encrypted credentials has format 4, because a model-made review showed that an earlier release dropped them silently. Earlier backups still have the password.

**Tests.** `TestVotersStoreNoFencePassword`.
