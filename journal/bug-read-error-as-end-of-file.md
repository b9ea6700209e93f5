# A read error of the source became the end of the file

**Found by** a model-made test that shortened the disk below an ext4 source.

**Symptom.** `cp` and `cat` exited 0 with a truncated copy.

**Cause.** One `pread` returns the bytes before a bad block, without an error. The mount replied with that count, and for the page cache
`fuse_short_read` takes it as the end of the file. Likewise a writeback replied with a short count, which `fuse_writepage_end` of Linux 6.12 ignores.

**Fix.** `readFull` and `writeFull` repeat the call. A read of pages then fails, upon which the kernel reads single pages. A direct read or write
keeps its short count, as on a local file system.

**Cost.** One more `pread` for a read that reaches the end of the file.

**Test.** `TestReadErrorIsNoEndOfFile`. `TestMappingOnFullSource/source_fills_after_store` has a short write.
