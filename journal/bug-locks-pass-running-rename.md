# Locks of other kinds, and locks during a rename, give two holders

**Found by** a model-made review, and shown by model-made tests.

**Symptom.** A rename on a mount ignored path locks of the kinds `meta` and `open`. Two locks that were granted on its node during the rename both held the file.
A job's save failed with `EBUSY` if flock(1) had locked the temporary file through a descriptor.

**Cause.** The mount queried one kind, and locked a name only if the other had a holder. It took the exited flock(1) for another job.

**Fix.** A change try-locks both names of both entries in all kinds, in one write, and keeps them until it has ended. It queries only those that fail. A `flock` belongs to the process that opened the file.

**Cost.** A try-lock of either name can fail during the change. A rename takes 24 lock operations in place of 4 queries, so that limit of `TestCallCosts` has risen, and the test now bounds the queries too.
Medians of 1,500 calls in µs, in two runs on three local nodes, on a machine with a load of 80:

| Call | Before | Try-locks | 12 queries, not chosen |
|---|---|---|---|
| Rename | 630, 578 | 444, 490 | 1,136, 1,343 |
| Link | 562, 567 | 559, 455 | 1,150, 1,172 |
| Rename to the caller's locked path | 2,000, 2,010 | 2,194, 1,846 | 3,074, 2,424 |

**Tests.** `TestRenameOntoPathWithLockOfKindMeta`, `TestTwoPathLocksDuringRename`. `TestFlockDuringChangeOfNames` fails without the check that follows a `flock`'s grant.
