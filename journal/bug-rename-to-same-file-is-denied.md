# A rename of a file to itself is denied on a mount (open)

**Found by** two model-made comparisons of a mount with ext4.

**Symptom.** After another node has renamed a file, a rename of it to itself, or to another of its links, gives `EACCES` without write permission. ext4 returns 0. Nothing changes in either case.
With a tiny `--max-cached-files`, a call in a removed `O_PATH` directory also gave `ESTALE` instead of `ENOENT`.

**Cause.** Not traced. Linux skips the permission check only if both names have the same inode in its cache.

**Fix.** None was tried.

**Tests.** `TestRenameOfFileToItselfNeedsNoPermission` is expected to fail. The `ESTALE` has no test.
