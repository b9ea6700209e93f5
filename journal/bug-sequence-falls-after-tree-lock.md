# Sequence numbers fell across a tree lock

**Found by** a model-made checker of clients' records.

**Symptom.** After an exclusive tree lock, a lock below it had a lower number: an EX lock if the path's first component was missing, and a reader with
`AllowDelegation`.

**Cause.** Only the intention locks conflict with the tree's guard, and a lock's number omitted them. It was higher only if one of its names happened to be granted later.

**Fix.** The number includes the intentions, in Go and Python, for single locks and sets. A tree lock's number includes its barrier, which waits for the locks that
have outlasted an earlier job. A path of which only `/` exists requests its name after the intentions, so that listings show the lock's own number.

**Cost.** One more round trip to the daemon for such a path.

**Tests.** `TestTreeLocks/SequenceOfMissingPath`, `TestTreeLocks/SequenceOfDelegatedReader` and Python's `test_sequence_rises_after_tree`.
