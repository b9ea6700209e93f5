# The kernel started an entry's timeout later than the mount assumed

**Found by** a model-made reading of the kernel's source, and a test that was built from it.

**Symptom.** For up to 2.4 s after another node's rename over a mapped file, `open` gave the replaced file.

**Cause.** `fuse_dentry_revalidate` applies the attributes first. A new modification time makes it wait for a page whose read waits for the write lock.
Only then does it start the timeout, which also undoes an expiry. The mount counted from before the reply, and took state D as proof that the thread was done.

**Fix.** An entry's deadline counts from when its receiver is seen to be done: at its next lookup, or else by its state in `/proc`. A blocked thread is
not done while the file has requests for data. If it is not done 250 ms after a conflict, the entry is dropped and not expired, which no reply undoes.
Notifying at every release, whatever the deadline, was rejected: an eviction of many files would block one thread for each on a directory's lock.

**Cost.** One timer for each cached lookup, and a look at `/proc` 50 ms after a thread's last one.

**Test.** `TestEntryOfBlockedLookup`.
