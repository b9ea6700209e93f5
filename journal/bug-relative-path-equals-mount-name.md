# A relative path in a mount's lockspace was taken for one of the mount's names

**Found by** a model-made test of the clients.

**Symptom.** With `--lockspace mount`, a lock on the local file `source/main.c` failed the locks of newly linked files on the mount. `run source/scene`, through a link to the mount, waited for itself.

**Cause.** A relative path is locked as given, in the same lockspace as the mount's `source/` and `path/` names.

**Fix.** The first family is now `source/./`, with which no cleaned path starts. 23c630f has the other families, so they stay, and a relative path that equals another of its own names is refused.

**Tests.** Python's `test_relative_path_is_no_name_of_a_mount` failed without the fix, for `FileLock` and for `run`.
