# A third black-box check

## Problem

Demotion, combining and restarts that keep locks are newer than [the first](independent-check.md) and [the second](soak.md) check.
A language model that wrote none of the product made a third from the user documentation and `go doc`, without reading the other
checkers. No person wrote or reviewed it. It uses only the Go client, `lockcache` and the executable, and is not in the repository.
The model read the engine later, to build the mutants, and then added the load in which only a group's master writes.

## Promises and checks

| Promise | Check |
|---|---|
| Exclusion | No conflicting holds overlap. Under `agent` fencing a process holds until it is killed, whatever its lease says. Each byte of a range counts as a resource |
| Sequence | A grant's number exceeds those answered before its request, and those of earlier conflicting holds. Only delegation repeats one |
| Retention | A pause of up to 3 s, a cut of up to 2.5 s, one restart or a rolling restart ends no connection. At the end, the masters list every long-lived lock |
| Order | Conflicting requests are granted by ticket, and no ticket changes |
| No loss | Each request of a surviving client, and each release that asks for it, gets one documented answer |
| Cap | Lock memory stays within the cap, and resident memory within 32 MiB more. Each refusal has a hint, and occurs only under the tight cap |
| Resumption | No wait exceeds 30 s, not counting a failing fence or a lost quorum. No queue of short holds makes no grant for 4 s in a healthy cluster |
| One faulty node costs one node | No other node is fenced or exits, and no daemon panics |
| A fault never costs a right answer | `ErrWouldBlock` and `ErrDeadlock` have a possible conflict, so final try-locks also find leaked locks. A valid value block is the last one stored |
| A demotion loses nothing | The checks above, and a value block ends only with a process |
| A silent node blocks only what it may hold | Of the conflict-free requests of which it is the master or the directory, but not both, 90% are served in 2 s, or 5 s if it is the coordinator |
| The mount is coherent | `read` and `stat` see every finished write, rename and change of times. No increment under `flock` or an OFD lock is lost |

## Method

Nine clusters of 3 to 7 daemons run at once, each in its own network namespace with a packet filter. The fence agent kills a node's
processes, and can be slow or fail. One cluster uses `lease` fencing, one has caps of 3 MiB, and one has mounts. Clients record into a
shared mapping, so a kill loses no record.

The load is open-loop, and on three clusters it starts and stops. It has all six modes, conversions, cancellations, try-locks, value blocks,
ranges, delegation, `lockcache`, bursts of up to 80 equal shared requests, numbered and flat names, directories that grow to 2,400
files, and forced moves.

The faults are pauses of 0.3 to 14 s, kills, restarts, old and empty disks, packet loss and a lost quorum. Cuts are full, one-way, of one
link, from the voters only, or of single TCP connections. Some faults overlap each other, a drain or a join.

## Can it fail?

Every run corrupts its own record for each of the 21 checks, and a check passes only if it reports that. Four engines without one rule
of demotion each ran for 2 minutes:

| Removed rule | Violations |
|---|---|
| A partial copy respects the claim | 17 of exclusion |
| A new directory respects the witness's filter | 235 of exclusion, and others |
| A local shared grant needs the service lease | 755 of sequence, and one false `ErrWouldBlock` |
| A value block prevents a takeover | 36 lost values |

## Runs

On 2027-01-08, on 32 shared cores at load averages of 30 to 250, so the times are approximate.

| Run | Commit | Size | Faults | Demotions | Result |
|---|---|---|---|---|---|
| This check, 30 minutes, eight clusters | 8982b55 | 51.4 million requests | 1,420 | 977 | Findings 1 and 2 |
| `bench --faults all`, 30 minutes | 8982b55 | 20.4 million grants | 224 | 85, with 11 promotions | No violation |
| `test/soak`, 30 minutes | 8982b55 | 9.5 million records | 120 | Not counted | Finding 4 |
| This check, 210 s, nine clusters | db76357 | 9.5 million requests | 209 | 140 | No violation |

8982b55 does not keep locks across a restart. The runs with such restarts lasted at most 8 minutes.

## Findings

1. **A silent coordinator was demoted only at its death**, after over 7 s, if a member had been removed in the previous minute. After the fix,
   ten of ten were taken over in 2.2 to 2.6 s, and 21 other members in 0.7 to 0.9 s.
2. **A pause without a death lost a value block**: five times in 187 demotions with forced moves, and once without them. After the fixes, 335
   demotions with forced moves lost none.
3. **A byte-range waiter was never granted after two overlapping restarts**, and blocked its bytes for 35 s, until its master restarted. That
   happened once in 154 restart faults, on a branch. A fix already existed, and 192 faults with it showed none, which is weak evidence.
4. **`RangeOwner.ListRanges` listed a range after a `Lock` that failed** with its connection. `test/soak` recorded it as held since time zero,
   and reported 32 violations of exclusion. The list is now empty after a loss. That soak was not repeated.

A group of which the silent node is both the master and the directory waits for the fence, as documented. With seven nodes, those were a third of
the conflict-free requests for its groups.

## Errors of the check

- It let a lock overlap its own down-conversion, and its own conversion if the client was killed between two stores.
- It required a second conversion for `ErrDeadlock`. A waiter that the held mode blocks is enough.
- It classified requests by their location after the demotion, which counted the groups that are documented to wait, and dropped those already served.
- It first limited each wait in a healthy cluster to 4 s. That reported queues that were draining after an outage, and one gap of 3.4 s during which the
  clients of a second cluster were late too. It now requires progress, and still reports finding 3.
- The exit of the calling shell sent SIGHUP to a stopped client, whose released locks then counted as held.

## Not covered

Separate machines, NFS, mappings on the mount, the Python client, `run`, path locks, `RangeOwner`, deadlocks across resources, and clock faults.
Seals and combining are not visible to a client, so only their effects are checked.

## Later runs

The author of the code repeated the harness twice. All 21 checks passed on a011384. On f34922f, whose engine is the same, **one check failed**: a pause of 1.9 s, with a demotion and no death, lost a value block,
and six grants read it as invalid. The cause is not confirmed. The frozen copy that [takeover.md](takeover.md) still discards is the likely one, and a report that waits for the target's answer would close that gap.

`go test ./test/soak -run Soak -duration 17m -fault-seed 2` on a011384 had no exclusion violation any more, but **failed on retention**. The coordinator was restarted on an old disk, so its mount lost its locks, as it must.
Its worker outlived that fault and went on using the dead mount, and 208,755 records then counted against a healthy node. It is not settled whether the fence should have ended that worker, or the test should mount again.
With the test mounting again, the same command passed on 8abe854, with 98 faults.
