# A read beside another node's truncation got `EIO` or `SIGBUS`

**Found by** the model-made random test in test/mountmodel, which then exempted it with `markFailedPageReads`.

**Symptom.** A cached read or a fault within the file failed when the file had been truncated and was extended again.

**Cause.** The `stat` with which the mount lowers the kernel's size zeroes the last page afterwards. It waits if a read has locked that page, and the read waits for the write lock.
If another node got the lock first and extended the file, the mount had to fail the read, or the new data would be zeroed. Traces showed two ways to that state:

- The background refresh after an append, and that of an `open`, took the lock in PR while the read needed EX. The revocation then could not serve the read.
- A node lowers its size at the size barrier, where it has no lock.

**Fix.** The first refreshes now take EX if reads need that. For the second, a node with an unfinished refresh takes `meta` of `size/N` in PR before it lets the barrier pass.
A call that extends the file tries that lock, and gives up the write lock until it is free. `markFailedPageReads` is deleted.

| 600 rounds of each of `data`, `copies`, `mapped-loads` and `mapped-stores`, on overloaded cores | Failed read requests | Rounds with a failed call |
|---|---|---|
| Before | 15 | 2 |
| With EX | 3 | 0 |
| With both | 0 | 0 |

**Cost.** One more round trip for each call that extends a file that another node has open. A mount of an earlier release neither takes nor tries the lock, and behaves as before.

**What remains.** The read still fails if the extension cannot wait: in the second request of one call, in a cached write before Linux 6.6, and after 2 s. A truncation to a larger size
reaches that timeout if its node has dirty pages, since the kernel stops writeback during the call and the lock cannot be released.
A model-made review also got `SIGBUS` in 3 of 3 runs on overloaded cores, where three nodes repeated a truncation and a `pwrite` or `fallocate` beside stores. The truncations took over 3 s; the cause is not confirmed.

**Tests.** `TestDelayedZeroingKeepsLaterWrite/remote_truncation*`, which no longer accept `SIGBUS`, failed in 5 of 12 runs without the fix. `TestKernelLimit/FaultBesideTruncation` shows what remains.
