# A write of an untraceable caller replaced a later one

**Found by** the test of what remained after [an earlier fix](bug-stalled-write-is-interleaved.md).

**Symptom.** A write stalled in a fault on its buffer. Its second part then replaced another node's write, and the call returned its full length.

**Cause.** The mount could read neither the thread's call nor its I/O counters. It took the sleep in the fault as the end of the call, and the next request as a new call.

**Fix.** After a request of at least 512 KiB, a thread whose read of pages is pending counts as within its call. If it stays blocked for 5 s, its request for the next offset fails, so the call returns a short count.

**Cost.** Such a thread may be in a later call. Another node then waits 5 s, and the thread's next sequential write gets `EINTR`. A model-made review showed that for small writes, hence the minimum size.

**What remains.** Without the counters, a call that makes progress for longer than the revocation waits cannot be told from a series of calls. A `writev` of over 256 small buffers can also be split.

**Test.** `TestUntraceableCaller/StalledWrite`.
