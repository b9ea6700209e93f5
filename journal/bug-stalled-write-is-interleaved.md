# Another node's write came between the parts of a write

**Found by** a model-made reading of the documented limits.

**Symptom.** A write returned its full length, and the file had its first part, another node's write, and its rest on top of that.

**Cause.** A revocation waits 5 s for a call's next request, and 30 s in all. It did not wait at all for a fault on a buffer that is a mapping of a FUSE file, in which the thread sleeps interruptibly.

**Fix.** It now waits for that fault. The timeouts stay, since two nodes can each fault on the file that the other writes. But the next request of such a
call fails, so the call returns the length that it has written atomically.

**Cost.** The program gets a short count. Before Linux 6.9 the I/O counters do not tell AIO or io_uring calls apart, so those can still be interleaved, as can those of a caller whose counters are unreadable.

**Test.** `TestStalledWriteEndsShort`.
