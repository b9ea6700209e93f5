# `archive` deleted unarchived data, and `publish` left neither version

**Found by** model-made tests.

**Symptom.** `archive link/ x.tar` archived the link and deleted its target's files. A tar file inside the directory was deleted with it. `publish` stopped halfway if an entry could not move.

**Cause.** `tar` and `rm` got different spellings of the directory, and nothing checked the archive or undid a move.

**Fix.** `archive` resolves both paths, refuses a tar file inside the directory, compares the archive with the files, and syncs its name before `rm`. It also replaced an existing tar file, which could be the
only copy of another sequence, and now refuses that. `publish` moves the entries back after a failure, and ignores signals during the switch.

**Cost.** `archive` reads the data a second time.

**Tests.** `TestRecipes`: `ArchiveArguments`, `FailedPublish`.
