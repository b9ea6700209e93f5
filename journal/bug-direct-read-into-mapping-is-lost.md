# A direct read from another file system into a mapping was lost

**Found by** a model-made test of shared mappings beside other I/O.

**Symptom.** An `O_DIRECT` read from a local disk into a shared mapping on a mount succeeded, but the file kept its old data if another node called `stat` meanwhile.

**Cause.** The read pins the pages, and an invalidation detaches them from the file before the disk has filled them.

**Fix.** A fault that pins such a buffer now fails, so the read gets `EFAULT` or a short count. The mount finds the call in `/proc`, for the read calls and AIO.
Waiting for the read before each invalidation would not suffice: a loop starts its next read before the invalidation has reached those pages.

A model-made review showed that the first version deadlocked. It read the caller's memory, whose lock a repeated fault holds while another thread's `mmap` is queued for it.
The mount now gives that up after 50 ms, also in its check of a full source. It then refuses a plain direct read, and AIO only if it has refused the thread's previous request.

**Cost.** Such a read fails even if no other node uses the file. Each read of pages through a read-write descriptor reads one file in `/proc`.

**What remains.** Pages that are cached already are pinned without a request, so there is nothing to fail. The mount also misses io_uring, a caller that it may not trace, and after a handle's
first read a thread that is still running when its request arrives.

**Tests.** `TestLocalDirectReadIntoNewMapping`; `TestKernelLimit/LocalDirectReadIntoMapping`, which now loads the pages first, for what remains.
