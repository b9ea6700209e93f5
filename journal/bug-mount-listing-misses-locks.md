# `locks --directory` missed a mount's advisory locks

**Found by** a model-made review of the journal.

**Symptom.** The listing had no `flock` or `fcntl` lock of a file below the directory. It printed a note and exited with status 0.

**Cause.** Those locks are named after inode numbers, and the daemons compare names as text.

**Fix.** The command lists the advisory locks of the mount's lockspace, and reads the directories until it has found each of their inodes. It uses `getdents` alone, which takes no lock from a file's writer. If it cannot finish, it prints what it has found and exits with status 1.

**Cost.** If a file outside the directory is locked, the command reads the whole tree below it.

**Tests.** `TestListingOfDirectoryHasFlocks`.
