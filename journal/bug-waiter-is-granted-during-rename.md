# A waiter is granted during a rename, beside the file's writer

**Found by** a model-made test that recorded locks and renames under random load.

**Symptom.** A path lock waited for the `flock` of the file at its path. A writer renamed its own locked file onto that path, and the `flock` ended at that moment. Both then held the new file exclusively.

**Cause.** The mount left out a holder of the path that waited for a later name, since that resolves its path again after the grant. But nothing kept it from being granted after the dump,
and from finding the old file before the rename was applied.

**Fix.** Such a waiter counts in the comparison of holders, unless the caller's own job blocks it. That job's lock may be a closed file's or an outdated proxy, so the mount first passes its barrier.

| Option | Why not |
|---|---|
| Count every waiter | A job that holds `flock`s of its temporary file and of the destination could not save while another waits |
| Make the waiter's lookup wait | Lookups in a shared directory do not wait for changes, by design |

**Cost.** That rename fails with `EBUSY` while the waiter waits for a third job, as it would after its grant.

**What remains.** The caller's job can release the blocking lock in another thread during the call.

**Test.** `TestChangesUnderPathLocks/WaitingDestination`.
