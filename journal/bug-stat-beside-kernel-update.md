# `stat` gave old attributes while the kernel stored new ones

**Found by** a loaded run of `TestOwnChangeOvertakesReply`, a model-made test.

**Symptom.** A `stat` after `mkdir` had the previous link count and times. With one polling thread and a varying delay after `setxattr`, 21 of 185,261 calls were old.
In 6 of the 8 that I printed, the next call was right 1 µs later, too soon for a request.

**Cause.** `fuse_change_attributes_common` clears `inval_mask` before it stores the attributes, and `stat` reads both without a lock. So it can meet the first reply that another thread gets after a change.

**Fix.** Before it answers a change of a directory that several threads have examined, a mount by root calls `stat` on it. Later replies then store the same values. The same program had 0 old results in 93,617.
A reply without a timeout would not suffice, since the kernel also stores the timeout after it has cleared the mask.

**Cost.** One more request for each such directory. The median creation took 662 and 804 µs instead of 578 and 510 µs, in two runs on a loaded machine.
Opening the directory by its handle also expires its entry, so the next path walk sends a lookup. Two replies without a timeout saved 1 of an unlink's 6 requests, and were removed again for the reason above.

**What remains.** The window of about 1 µs stays for files, whose own `stat` can wait for pages, for another node's changes, for a mount by another user, and for the first request of a second thread.
Only a mount that caches no attributes would close it, and each component of a path would then cost a request.

`TestCacheBesideReplyInTransit` met that window after another node's change, once in 30 loaded runs and once in 18,000 rounds with six readers, where the next call was right 3 µs later.
Its deciding `stat` now overlaps no other, and 18,000 such rounds passed.

**Tests.** `TestStatBesideUpdateOfDirectory` failed in 5 of 5 runs without the fix. `TestKernelLimit/StatBesideUpdateOfFile` shows what remains.
