# A rename or a nested lock trusts an incomplete list of holders

**Found by** model-made tests.

**Symptom.** During a restart or a stall of 3 s, a rename on a mount gave a file two exclusive holders, and a nested lock waited for its own job for good.
The rename of a directory with 5,000 locked frames left about 900 uncovered. A worker missed a hard link that a new worker had locked.

**Cause.** Each user of a dump had its own test for completeness, and most doubted only a silent master. They ignored a partial copy, a silent delegate, a holder without
a description, and the size limit of a listing. A worker's listing asked only the members that it knew.

**Fix.** `linksearch/dumps.go` decides whether a dump has all holders, or all of the caller's node. For the second, a partial copy names the asking node if it lacks its locks,
so a job does not wait for an unrelated silent node. A change on a mount counts what a dump may lack as an exclusive holder, and repeats a refusal that such a holder may have caused.
It lists a node's locks in parts. Each node reports its view in a listing, and the asking one waits for the latest and asks the members that it adds.
A node that has left during a search for hard links has no locks, where it used to fail the search.

**Cost.** A rename waits while a silent node may hold one of its names. On a worker, a listing that follows a change of the members waits for the worker's next lease.

**Also.** Each dump waited 1 s for the description of a silent node's lock, so a nested shared lock beside a silent reader took 6 s. It now waits 20 ms for a node that is demoted, or that has left a dump unanswered in the last 10 s. The demotion alone did not help a worker beside a dead worker.

**Tests.** `TestRenameWaitsForLocksOfSilentNode`, `TestChangesUnderPathLocks/LargeSet`, `TestNestedRunRepeatsDumpThatMayLackItsJob`, Python's `test_dumps`,
`TestListingFromOutdatedViewAsksLaterMembers`, `TestSearchForHardLinksFindsNoLockOfDepartedNode`, and the scripts `dump_names_own_absent_node` and `dump_beside_demoted_holder`.
The simulator's random dumps also check the asking node's locks in a partial copy.
