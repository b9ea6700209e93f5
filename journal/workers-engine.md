# Workers in the engine

## Problem

Every member was a directory and a master, and each change of the members was an epoch. It visited every member, restarted the
purge, and started a round. A farm replaces one of 1,600 workers every 2 s.

## The worker table

It is an immutable trie with 16 children a node. A change copies one path, and two versions are compared by skipping shared nodes.
So membership, the transport and the engine exchange whole views as before, any of them may skip one, and the cost follows the changed
workers. A mutable table with a stream of deltas would have needed a copy for each goroutine, and no skipping.

Frames carry the version in bits that the acknowledged offset and the window did not need, so the header keeps its 18 bytes.
A worker relays the highest version that it has heard, since a grant that follows another worker's removal can reach a rebuild through it.

`TestOperationCosts` rose by 0.5 to 2.3% against its record, with the other changes of that time.

## An exit breaks the chain of sequence numbers

The plan was that a worker's exit needs no epoch, since workers issue no numbers. That is wrong for split directories. A name in a child
fragment returns to the parent when the last seal is released, and only that release carries the child's clock to the parent's master.
`worker_with_only_seal.txt` gets 0x60000000b after 0x60000000d without the rule.

| Option | Obstacle |
|---|---|
| An epoch for each exit | One every 2 s is all that the wall clock allows |
| Keep a dead worker's seal until the next epoch | A rebuild that never hears from the worker does not know that there was a seal |
| Ask the children's masters for their clocks before unsealing | The same |
| A bound on each worker's numbers, renewed with its lease | The jump at a restart reaches the other workers' bounds at once |
| **64 segments of an epoch's counter** | One epoch for 64 changes with exits, and one after 67 million numbers without an exit |

The segments cover every chain, also those that nobody has thought of, and they keep `WasReplayed` right on a worker.
A cluster that has never had a worker keeps the whole counter.

## Takeovers beside demoted workers

A takeover that omits a demoted worker needs two more rules: a demoted master grants nothing, and a promoted one confirms each
generation first. `workermodel_test.go` has both counterexamples. It also needs a bound on the worker's writes, and then serves only
readers. None of this was built: a rebuild waits for the group's own users, and for no other worker.

## Credit

A link's least credit takes 24 KiB, so 1,600 workers take 38 MB of the 90 MB that a cap of 1.5 GB has above its records. That does not bound
the size, so there is no pool that lends credit by demand. A server divides its memory for a capacity that is an eighth above the number of
workers, and changes every link's share only when the number leaves that range. A worker's share travels in the load report and expires after 5 s.
The price is 2.8 KB for each class of traffic at 2,000 members, also between servers.

## A writer that starves in churn

A request behind a silent holder was parked until no holder was silent, while readers passed it. With a worker lost every 2 s, some reader of
a popular file always is. `bench --scenario worker-churn --nodes 24 --workers 18 --resources 48000 --rate 3000 --names mixed --allow-delegation`
had 3 and 1 writers above the limit of 30 s in two runs. Now only a silence that begins within 3 s of the parking counts, and three runs had none.
After that the writer is queued, and later readers of that file wait with it.

## Saved seals

A saved seal is offered only if every predecessor in the view had finished its own replay at the save. A worker knows no other worker, so
the master checks those, against the version at which each one's replay ended. The first attempt refused the seal beside any other
worker's predecessor, which would have collapsed a large directory in each restart of the whole cluster.
