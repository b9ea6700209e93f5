# A page guard never exits

**Problem.** Three runs of `TestBlockedPageGuardEndsWithFrozenNode` left a page guard and two clients that SIGKILL could not end, and twice a blocked
writeback thread. One was among about 30 repetitions on a loaded machine. The guard's code was that of da295f6.

**Cause.** In all three, the thread that waited in `fuse_reverse_inval_inode` was the main thread. The watchdog aborts the connection only if the
process is a zombie with other threads, and this one had the state D. Go runs any goroutine on the main thread.

**Options.** The watchdog could also accept the state D, but a process that exits slowly has that too. So the guard's main goroutine, which only waits,
keeps the main thread instead. The mount and the daemon drop pages under the same watchdog. Their main goroutines do work, so each runs its command in
another goroutine. No run has shown the hang there.

**Test.** `TestMainThreadOfMountIsReserved`. A first one counted the main thread's writes, and passed without the fix in 5 of 5 runs: Go reuses the most recently idle thread.
