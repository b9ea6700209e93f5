# `cp -r` can fail beside a publish

**Found by** a model-made test. It is open.

**Symptom.** `cp` closes a directory and then examines its entries. If an enforced lock's holder replaces them in between, it reports `ENOENT` or a replaced file.

**Why it stays.** After the close, a mount cannot tell a program that will use its listing from one that never will, and the kernel answers many of the later calls from its cache. To keep the directory's access lock
for a time would fail try-locks after any `ls`, and still miss a slower copy. A wait in `lstat` would help only for a name that both versions have, and would also block the try-locks of path locks, which resolve their paths with it.
Neither was built. The error is reported, and no data is lost. `run -s --tree` around the copy gives it one version.

**Test.** `TestCopyOfDirectoryOutlastsPublish`, which is expected to fail.
