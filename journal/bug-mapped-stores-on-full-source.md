# Stores through a mapping vanished on a full source

**Found by** a model-made test with a full ext4 source.

**Symptom.** A program stored 4 MiB, closed the file and exited 0. Most of the file was zeros, and the mount printed nothing.

**Cause.** The source allocates a page at its writeback. The kernel then discards the page, and reports the error to one `close`, which may be that of a
duplicate, or to none if the program has closed its descriptor after `mmap`.

**Fix.** The mount counts the holes that it gives the kernel for a file that is open read-write. Once they exceed the free space, it writes the pages back and
starts a new count. A fault on a hole that still does not fit gets `SIGBUS`, as on tmpfs. If a writeback fails nevertheless, the mount warns, and
each later `close` of the descriptors that were open read-write fails. Allocating at the fault was rejected: a load would fill a sparse file and change its time.

**Cost.** A `statx` and a `statfs` for such a fault. On a full source, a load from a hole also gets `SIGBUS` if the process has it mapped for writing.

A model-made review found that the first version also refused preallocated space, read-only mappings and `sendfile`. It now checks the caller's mappings, and tries to allocate before it refuses.

**What remains.** `fuse_page_mkwrite` sends no request. So if the source fills or fails between a fault and the writeback, or a quota ends, only `msync`,
`fsync` and `close` can report it. The same holds before Linux 6.6, where the mount cannot tell a fault from a `read`.

**Test.** `TestMappingOnFullSource`.
