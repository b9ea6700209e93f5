# Rebuilding a group from its users

## Problem

Every recovery ran a survey of all members ([survey.md](survey.md)). One stalled node, even without a lock, held up all
of a dead master's groups, and each further view started the survey again.

## Design

The directory already sees each node's first lookup of a group, so it now keeps the set of users. A rebuild asks only
those. A node leaves the set with a lazy `Forget` when it evicts the cached location, and a lost `Forget` only costs one
more question. Rebuilds are independent of each other and of later views. The freeze notices, the survey's third step and
its gathering of records were deleted.

The size of an orphan is unknown. Asking twice, for sizes and then for records, doubles the round trips of the common case
in which everything fits. So the directory's node imports optimistically, and falls back to measuring when its spare memory
ends.

## Lost shards

A dead node's directory shards still need a report from every member. A second copy of each shard would avoid that, but
the user set is a safety invariant: the copy must have a user before that user can get a lock. That adds a synchronous hop
to every first use, and makes each first use depend on two directory nodes, so a stalled node would delay twice as many
of them, all of the time. Rebuilding delays first uses in 1/N of the shards, and only when a stall overlaps a death. We
kept rebuilding on that argument, and did not build the second copy.

Moving groups away from a node that keeps stalling was not built either.
