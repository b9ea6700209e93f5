# A worker with an automatic address is fenced in a restart

**Found by** a model-made test: a worker with seeds on two networks restarted with its other address. Another could not restart while its name server was silent. Both were powered off.

**Cause.** Each start resolved the seeds anew, and took the route to the first that resolved. A successor needs the host of its predecessor.

**Fix.** A ready daemon writes its address to `<socket>.address`. The next one uses that host if the machine still has it. A daemon that exits without leaving locks removes the file, so a drain allows a new address.

**Cost.** One small file. A daemon of an earlier release writes none, so the restart that upgrades it still depends on the seeds.

**Test.** `TestAutomaticAddressNeedsNoSeedUntilTheWorkerLeaves`, `TestPreviousAddressIsUsedOnlyIfTheMachineHasIt`.
