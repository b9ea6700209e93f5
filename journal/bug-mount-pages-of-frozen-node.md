# A mapping showed old data while its mount was frozen

**Found by** a model-made reading of the mount.

**Symptom.** A mount was stopped, and its daemon stopped too or lost its lease. Another node then wrote the file, and a load from a mapping returned the old byte.

**Cause.** A load sends no request. Only the mount dropped the pages at the end of the lease, or its daemon after it had killed the mount.

**Fix.** Each mount has a child, the page guard, and writes the end of its lease to a memory file. If that time passes, the guard invalidates the pages of each open file,
so loads wait. A running mount keeps the time at least 500 ms ahead, and so the guard takes no part in an ordinary suspension.

The guard gets the FUSE device with `pidfd_getfd` only then. An invalidation waits for a dirty page or a pending read, so each file has its own thread, and the
guard first starts a watchdog like the mount's. The test machine's kernel makes that wait killable, so no test has needed this watchdog.

**Cost.** One more process for each mount, with 2 MiB of private memory.

**What remains.** Old data stays readable if the guard is frozen too, as in a frozen cgroup, if it may not trace the mount, and from a file's first dirty page or pending read
on. It also stays if the mount and the daemon are killed together (`TestKernelLimit/PagesOfKilledNode`); see [the attempt](bug-mount-open-issues.md).

**Tests.** `TestFrozenMountLosesPagesAndKeepsStores` and `TestBlockedPageGuardEndsWithFrozenNode`.
