# Making any one node's state fit on the others

Three loads broke the promise that a dead node's state lands on the survivors, or refused locks in an empty cluster. Each is a test in
`internal/engine/reserve_test.go` that fails on a0055ae. The simulator's `TestSingleDeathLeavesEveryGroupMastered` fails there on 2 of 150 seeds.

## Delegated locks reserved nothing

A lock takes a cell on its own node and one at its master. A delegate's lock took only the first, so a cluster could be 55% full
of locks that need 110%. They were all registered when their delegations became idle.

| Option | Result |
|---|---|
| The master reserves a quota for each delegate | Not built. 64 locks for 96 delegates is 400 KB for a group that now takes 25 KB |
| The delegate reserves the master's cells on its own node | Chosen. The cluster's total is then what it would be without delegation, and that total is what the reserve is about |
| Never return an idle delegation that has locks | Not chosen. A dead delegate blocks the whole group, so old delegations should end |

The reservation alone left one fault: all delegations of a job become idle together, and one master may have most of their groups.
An idle delegation with locks is therefore returned only while its master reports under 30% usage. That is a hint, and a recall can still
take a master above its admission watermark until it has shed groups. The cluster has the room for them.

Shedding a delegated group for memory had the same effect, since a move ends the delegations. A target went 17 KB above its watermark, so such a group now stays unless it is large.

## A group was measured at several times its size

Each user sent the size of its own locks, with their files, names, queues and value blocks. Those are shared, so 83 holders of 1,000
hash-named files were measured at six times their size. Removing duplicates on each node would have left a factor of the node count.

Users now always send their entries, and the measuring node counts. It may be full, so it has 256 bytes for a bitmap of the shared parts'
hashes, and weights each new bit by the inverse of its probability. That is an estimate, so a rebuild may now exceed its reservation while the
node has memory, and otherwise declines. The requester lost its size code, and two messages a field each.

## A large group was refused

A group must fit on one survivor, and each node's reserve is 7% of its cap. So crowded resources were refused from 4.5%, whatever the cluster's usage,
and others went on to 22.5%, which no full cluster could rebuild.

| Option | Result |
|---|---|
| Raise the limit while the cluster is empty | The cluster can fill afterwards |
| Lower every node's admission watermark by the largest group | Wastes that much on every node, where one needs it |
| One other node reserves the group's size | Chosen; package `standby` |

The directory does not know the standby. It finds it by asking one node after another, which it did already.

## A child fragment served a stale value block

A name is in a child fragment only while some node holds the parent's seal. A dead node's seal lock and its lock in the child are purged by different
masters, at different times. The earlier special case for sequence numbers is now one rule: during a purge, a request first ends those of its file's resources,
and of the group's delegations, that only dead nodes hold.

The exhaustive search over three real engines now covers seals. It did not find this fault at first. It never delivered a frame before
the receiver had the sender's view, on the argument that such a frame only waits. But a waiting frame is processed ahead of the purge that the view starts. With those
deliveries it finds the fault after 74,000 states.

The simulator also accepted any failed try-lock. It now requires a conflicting lock or request during the try, or one whose end the master
has not confirmed. 5,000 seeds found no engine fault with that check.
