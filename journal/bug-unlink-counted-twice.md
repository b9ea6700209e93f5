# `link` gave `ENOENT` for an existing file

**Found by** a model-made test on one node.

**Symptom.** Beside calls of `fstat`, 8% of the calls of `link` failed after an `unlink` of another name.

**Cause.** A reply with the new link count overtook that of the `unlink`. The kernel then subtracted 1 again, and `vfs_link` refuses a count of 0 without a request.

**Fix.** A reply with the attributes of a file with several names waits until the kernel has processed the removal of one.

**Cost.** The first such reply after a removal reads `/proc`, and can wait for 30 ms of the remover's CPU time.

**Test.** `TestUnlinkOvertakesReply`.
