# `RWF_APPEND` overwrote another node's records

**Found by** a model-made test of a documented limit.

**Symptom.** Two nodes appended through AIO, io_uring or a 32-bit `pwritev2`. Each call succeeded, and 40 to 50% of the records were missing.

**Cause.** `fuse_write_flags` omits the flag, and the offset is the kernel's size at the start of the call. The mount read the flag only from a native `pwritev2`.

**Fix.** It now decodes 32-bit calls and the control blocks of `io_submit`, also for a read into a mapping. io_uring copies its entry into the kernel, and
its worker shows the registers of an unrelated call. So for that, and for a caller that may not be traced, the mount remembers the kernel's sizes of the last
second. A write at an outdated one fails with `EAGAIN`, unless it only fills zeros within the file, as when nodes write their own parts. An `open`, an advisory lock, and
a read or `stat` of the same thread that reaches the mount, show that a later overwrite is intended. I expected io_uring to repeat the write itself, but
`io_rw_should_reissue` refuses that in a worker. A program that repeated it kept 4,000 of 4,000 records in three runs, after [one more fix](bug-failed-write-truncates.md).

A model-made review showed that the second also failed ordered writes of any untraceable program. It now applies only to io_uring, and other requests must have been queued before the kernel got the new size.

**Cost.** Such a caller also gets `EAGAIN` for a plain write at the old end that races with another node's change of the size, or through io_uring follows it within that second.

**What remains.** An append of an untraceable caller still replaces appended zeros. One that stalls has [another fix](bug-untraceable-append-overwrites.md), and io_uring has [a further fix](bug-io-uring-loses-data.md).

**Test.** `TestWriteBesideAppend`.
