# A server's death beside a silent worker took every survivor over its cap

**Found by** a model-made test at the limits: four servers at 52% of 128 MiB, of which one loses power, and 6 s later a worker that reads its groups.

**Symptom.** The three survivors reached 211 to 214 MiB resident while `status` reported 89%, and 18,821 groups were unmastered until the worker's fence.

**Cause.** Each of the 140,000 groups became a partial copy, and kept its transition until that fence. A transition was charged 768 bytes and took about 1,000 without
the collector's slack, which is several times the size of a group with one file. Only the copies that awaited a predecessor were compact.

**Options.**

| Option | Result |
|---|---|
| Only correct the charge | The cap holds, but the transitions fill the reserve, and groups stay unmastered. Not enough alone |
| Rebuild such a group only when a request waits for it | Not built. Jobs that end release locks in all their groups, which is the same burst |
| Compact every partial copy that awaits no answer | Chosen |

**Fix.** A silent user's link runs out of credit after at most about a thousand requests. A copy whose request could not be sent needs no state of its own, so it joins a compact set
(`master/compact.go`). When the user has credit again, the set's copies get their transitions back, 0.5% of the cap at a time (`master/expansion.go`). That window also bounds the collections
on the returning user, which had none. A copy with waiters keeps its transition, and one that must park a request gets it back, so that a release wakes only its own requests.

The queue of transfers held pointers, which kept ended transitions alive without a charge, and got another entry with each answer and each view. It now holds keys, one for each blocker.
A transition's charge comes from the sizes of its structs.

The same run then peaked at 119 MiB, on a worker, with the servers at 66% and no unmastered group (one run of each).

**The other charges.** `TestChargesCoverTheHeap` compares the live heap with the charges for eleven kinds of state. It found one more: a read-only claim took 29 bytes
on each of three nodes and was charged 24. It is now charged 40, which is a map's worst case. In the daemon, the maps of a mount's advisory locks had no charge at all
(`TestAdvisoryLocksOfAMountAreCharged`): with it, a node that is full of them peaks at 54 MiB resident under a cap of 48, through another node's death.

**Cost.** A request to a compact copy whose user has returned waits for the copies before it in the set, unless the node is below its admission watermark.

**Tests.** `TestRebuildBesideSilentWorkerTakesLittleMemory` and `TestChargesCoverTheHeap` fail without the fix. The simulator never ran out of credit, so it made almost no such copy:
`TestSeedsWithoutCredit` exhausts it, and 1,000 seeds expanded about 400 copies. No message or rule of the protocol has changed, only the time at which a collection is requested.
