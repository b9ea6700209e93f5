# A load beside a local append got SIGBUS

**Found by** one of four full runs of the tests with the race detector.

**Symptom.** One of nine processes that append, map the file, load its last byte and change its mode got SIGBUS. Nothing truncates the file.

**Cause.** `GETATTR` gave the kernel the source's size, and then read the attributes for its reply. An append of the same node could reach the source in between.
`stat` returned the new size, but the kernel discarded the reply and kept the old one, which page faults use. In a traced failure `fstat` had returned 54,601 and the kernel had 53,248.
A direct read likewise returned data past the kernel's size. `chmod` is not needed.

**Fix.** The reply has at most the size that the kernel was given. A read past the kernel's size raises that before its reply.

A reading showed another way to a size that is too small. A thread's readahead counted as proof that it had applied the reply to its later `chmod`. The thread must now also have left that request. This was never seen, and has no test.

**Cost.** One `statx` and one notification for the first read of data that the node has just appended.

**Tests.** `TestLoadBesideAppendsAndChmod`, whose `size_after_stat` and `size_after_read` fail without the fix.
