# A nested `run -s` deadlocked behind a writer

**Found by** model-made tests of the clients.

**Symptom.** The inner run queued behind a writer that waited for the outer one: in a container, after a stall of the master, or if the writer used another spelling.

**Cause.** It looked for the outer lock by process ID, which differs in a container, and took an incomplete answer for "no holder". A waiting writer also holds its earlier names, which `IgnoreWaiters` does not pass.

**Fix.** The outer run exports its sequence numbers, and the inner one looks for those until the answer is complete. If the writer holds a name of the inner spelling, the inner run locks only the name that identifies the file.

**Cost.** A nested shared run that finds its lock taken waits while that lock's master is demoted.

**Tests.** `TestNestedSharedRunPassesWriter`. `TestSharedLockPassesWaitersOnlyInsideItsHolder` now has an incomplete answer, and an unrelated holder with an ancestor's process ID.
