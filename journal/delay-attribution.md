# Attributing delays to their causes

When a node falls silent, percentiles show that requests wait, but not whether they had to. The history tells which conflict with the
node's locks. It does not tell who mastered a group or had its shard.

| Option | Why not |
|---|---|
| The path flags of the late grant | They describe the request's way after the recovery |
| List the failing node's groups before the fault | Needs a planned fault, loads the node, and is outdated after the next migration. It cannot see stale cached locations |
| Recompute the shard assignment | It depends on the order of all joins |
| **Ask the waiting request's own node**, with a command that asks no other | Chosen. A request that is answered within 0.1 s costs nothing |

The node cannot tell a stale master from a current one, nor why a live directory has not answered, so `master` and `lookup` each cover
more than one cause. Daemons of a0055ae lack the command; their totals and conflicts are still comparable.

The first run (8 nodes on one shared machine, `heavy-master --failure freeze --fence-delay 20s --lock-ancestors --names mixed
--resources 60000 --rate 8000 --duration 45s`) delayed 6,298 of 83,633 requests. Only 74 conflicted with the frozen node. 446 were queued
behind those, 1,281 had it as master, 630 waited for a lookup, and 3,867 needed its shard.

Ancestor locks are an option and not a scenario, because the failures are scenarios and both are needed together.
