# A path lock in a removed directory blocked the next directory

**Found by** a model-made test of the clients.

**Symptom.** A job locked the missing `a/.lock` and removed `a`. A lock on `b/.lock`, in a directory that was created next, waited for that job.

**Cause.** The name `entry/`INODE`/`LEAF has the directory's inode number, which ext4 reuses at once. Only an existing file was kept open.

**Fix.** The Go and Python clients keep the directory of a missing file open with `O_PATH`.

**Cost.** One descriptor for each such lock, up to half of the process's limit. The file system is busy for `umount` meanwhile.

**Tests.** `TestLockInRemovedDirectoryCoversNoNewDirectory` and its Python counterpart failed without the fix.
