# Working directories stopped following renames after one reclaim

**Found by** a model-made test with a small `memory_cap`.

**Symptom.** Long after the memory was free, `getcwd` gave the old path, and `../FILE` was a file of the old parent.

**Cause.** A reclaim ended the directory's watch. Only a lookup started another, and relative paths cause none.

**Fix.** The mount keeps the watches of working directories, open directories and their ancestors. If the daemon has refused one, it asks again every 250 ms and then follows the directory.

**Cost.** A search of `/proc` every 250 ms, until 2 s after the last lost watch. It misses a directory that only one thread with its own working directory, `O_PATH` or a mount uses.

**Test.** `TestWorkingDirectoryFollowsRenameAfterReclaim`.
