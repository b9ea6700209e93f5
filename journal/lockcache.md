# A public cache of idle locks

**Problem.** Even a local grant costs a round trip to the daemon, tens of microseconds. The mount had a private cache of
idle locks, and every other file system or application would have had to write its own. The aim was a hit in 100 ns.

## The hit

Measured on a loaded 32-vCPU AMD EPYC KVM guest:

| Part | ns |
|---|---|
| The monotonic clock alone | 41 |
| `time.Now`, which reads that and the wall clock | 71 |
| The lease check, which needs both to notice a suspend of the machine | 85 to 106 |
| An uncontended mutex, of which a pin and its unpin would take two | 16 |
| `Entry.Pin` and `Unpin`, in the run in which the lease check took 102 to 106 | 109 to 122 |
| `Cache.Pin` with a 130-byte name, in that run | 178 to 179 |

So a hit takes no mutex: it adds to the counter of its mode, and then checks a word that says which modes may do so. Nearly
all that remains is the clock, and the aim is missed narrowly: a later run gave 98 to 105 ns. Reading one clock would meet it, and
was rejected. With the monotonic clock alone, a pin could succeed after the machine had slept through its lease. With the
wall clock alone, it could after a step backward.

The first draft let the slow path read an exclusive mode's counter, add to it, and enable the fast path. A fast pin that
added between the first two steps and checked after the third would have succeeded too. The slow path now uses one
compare-and-swap.

## Semantics

| Question | Choice |
|---|---|
| Do two EX pins of one process exclude each other? | Yes by default. The mount's cache let them overlap, which in a public package would silently lose updates. That is now an option |
| How does a lock get stronger? | By conversion, and by release and a new request only after a failure. A revocation would drop the mount's kernel cache during its own `unlink`, for which the kernel holds the directory's lock |
| A reader pins a retained EX lock, and another node wants to read | The lock is converted down at once, unless `OnRevoke` is set and may have data to write back first |
| Eviction | CLOCK. An LRU list would need a shared mutex on every hit |
