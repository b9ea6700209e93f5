# A removed file kept its space for 3 s

**Found by** a model-made test with a nearly full source.

**Symptom.** After `ls -l` on another node, a write that followed the removal got `ENOSPC`.

**Cause.** That node's mount kept an `O_PATH` descriptor. The kernel does not forget an expired entry.

**Fix.** After a conflict the mount polls the link count, from 1 ms at doubling intervals, and asks the kernel to forget a removed file. Before Linux 6.18 it closes
the descriptor once the file has been idle for 250 ms. Closing it at the conflict was rejected: a call between its lookup and its `open` would get `ESTALE`.

**Cost.** About twelve `statx` calls after a conflict on a file. The space is free some milliseconds after the removal, not at its return.

**Test.** `TestRemovedFile/SpaceIsFreed`.
