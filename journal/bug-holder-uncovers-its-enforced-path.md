# The holder of an enforced lock could uncover its path

**Found by** model-made tests. Both cases were known issues.

**Symptom.** Other nodes read the unfinished file after the holder had renamed a directory above it and created the path again, or had pointed its symbolic link at another file.

**Cause.** The guard is named after an entry of the renamed directory. The mount did guard the link's entry, but a walk through a link took no access lock.

**Fix.** Before that rename the mount takes the guard of the directory's old entry for the holder, and gives it up if the directory returns. An `open` that looks up a symbolic link with an exclusive guard gets a retry link
instead, and the kernel caches no entry of such a link.

**What failed.** The first version took the new guard for that of a renamed tree, and also guarded the directory's new name. A wait in the link's own `READLINK` blocked the holder behind the link's page,
since Linux caches that content.

**Cost.** That rename fails with `EBUSY` if a file below the directory stays open for 5 s. Each rename of a directory makes one more query, and the lookup of a symbolic link takes its directory's access locks.

**Tests.** `TestEnforcementCoversDirectoryThatReplacesRenamedOne`, `TestEnforcementFollowsRenameByHolder`.
