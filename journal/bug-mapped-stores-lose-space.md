# Another writer took the space of mapped stores

**Found by** a model-made test that filled the source after a job's stores.

**Symptom.** The job had closed its descriptor after `mmap`. `munmap` and the job returned 0, and the next holder read zeros. Directly on the source, the other writer fails instead.

**Cause.** A fault on a hole compared it with the free space, and reserved nothing. The writeback's error reaches only a later `close`.

| Option | Problem | Chosen |
|---|---|---|
| Allocate the hole at the fault | A load would fill a sparse file and change its time | No |
| Send `SIGBUS` after a failed writeback | The data is still lost, and a process that is exiting ignores it | No |
| Keep the data and the lock until there is space | Even `rm` of that file would wait | No |
| Allocate as much in a file without a name | Loads from holes use space until the pages are dropped | Yes |

**Fix.** That file has the directory and the owner of the mapped one, so that the same quotas should apply; none was tested. A writeback that lacks space shrinks it and tries again. It ends with the
write lock, which the last `close` or `munmap` of a writable handle releases, and passes to the mount's successor.

**Cost.** One `fallocate` for each fault on a hole of a file that is open read-write, and two `statx` for its writeback. One file's reserve takes at most half of the free space.

**Two regressions**, which a model-made review of the fix found. Loads through read-only mappings of eight files took all free space; such a file now gets at most 1/64 of it. And a file's own reserve
failed its `write` or `fallocate`; a call that lacks space now shrinks each reserve of the mount to its file's remaining holes.

**What remains.** Loads from holes through writable mappings keep their reserve until the last `close`, and can fail another file's write. Another writer can take the space between its release and the write. NFS has no unnamed files, and before Linux 6.6 the mount cannot tell a fault from a `read`.

**Tests.** `TestMappingOnFullSource/space_of_stores_is_reserved` and `TestHandoverKeepsSpaceOfStores`. The three tests of a failed writeback now make their holes directly in the source.
