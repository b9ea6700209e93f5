# A mount judged the other mounts by an incomplete dump

**Found by** `TestSoak`, on a machine with a load of 300.

**Symptom.** A mount was refused with "a mount on node 3 serves another file system", although both had the same source.
The same run had waits of over 30 s, while its daemons' event loops were up to 2.5 s late. Those were not examined further.

**Cause.** Inferred from the code and from the demotions in the log. A dump lists no holder while its master is demoted, and the mount took it as complete.
Conversely, it could miss a mount with another lockspace, whose locks would exclude nothing, or the path lock of a removed file.

**Fix.** `listHolders` repeats the query until no demoted node affects it.

**Cost.** A mount's start can wait for a demoted node's return or fence, and a removal can take 100 ms longer meanwhile.

**Tests.** `TestDeclarationIsNotJudgedByADumpOfADemotedMaster` failed without the fix.
