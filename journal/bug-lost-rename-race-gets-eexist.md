# The loser of a race of renames gets `EEXIST`

**Found by** `TestNamespace/SingleSuccess`, in a CI run on a loaded machine.

**Symptom.** Of several `RENAME_NOREPLACE` calls for the same two names, one that lost got `EEXIST` instead of `ENOENT`. With 150 rounds, 7 of 9 runs failed, and none of 9 at 09267677.

**Cause.** If the access locks of a missing name are not cached, one request searches the source twice. The second search took the first for the thread's previous lookup, and so did not see that the
call had just found the same file under its old name. 09267677 has that code too. Why the other node's rename now falls between the searches more often was not established; it takes further locks.

**Fix.** The second search starts from the same previous lookup as the first. Afterwards 9 of 9 such runs passed.

**Test.** `go test ./internal/lockfs -run 'TestNamespace$/SingleSuccess' -namespace-rounds 150`.
