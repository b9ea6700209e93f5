# Three kinds of io_uring requests lost data

**Found by** model-made tests of the remainders of [an earlier fix](bug-flagged-append-overwrites.md).

**Symptom.** `RWF_APPEND` replaced zeros that another node had appended. `RWF_NOAPPEND` appended. A read into a shared mapping was lost beside another node's `stat`.

**Cause.** A FUSE request has neither the call's flags nor its buffer, and the registers of an io_uring caller do not show them.

**Fix.** The mount reads the submission entries that remain in the caller's memory. They may be finished ones, so it never acts on one, and only refuses the request before any change:

| Request | Error |
|---|---|
| An append at an outdated size; a write at a recently replaced size, unless it fills zeros and no entry appends | `EAGAIN` |
| `RWF_NOAPPEND` at an offset other than the end | `EOPNOTSUPP` |
| An uncached read into a writable shared mapping of a file on a mount | `EFAULT` |

**Cost.** Such a read fails even if no other node uses the file. A finished entry can fail a later request for the same offset until its slot is reused.
The mount reads the caller's list of mappings for a write that is not at the end under a new grant, and for each uncached read while a file may be mapped or the machine has another mount.

**What remains.** An entry is missing once its slot is reused, with `IORING_SETUP_NO_MMAP`, if the mount may not trace the caller, and presumably before Linux 6.10, whose queues are
mapped by page frame; that was not run. `RWF_NOAPPEND` and the read then behave as before, and so does an append over zeros, or one that stalls for 1 s before its request.
At first a missing entry counted as an append. A model-made review showed that 1 to 5% of plain writes of two nodes to their own blocks then failed, so that was undone.
A [later fix](bug-io-uring-without-entry.md) narrowed the other two cases.

**Tests.** `TestWriteBesideAppend/IOUring*` and `TestIOUringReadIntoMapping`; `TestKernelLimit/IOUringNoAppendWithoutEntry`, `IOUringAppendWithoutEntry` and `IOUringReadWithoutEntry` for what remains.
