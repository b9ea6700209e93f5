# A FileLock's release during a restart got its node fenced

**Found by** a model-made test of the clients in this round.

**Symptom.** A Python program released a lock on a file of a Loftlock mount while the daemon restarted. It never replayed, and the node was fenced.

**Cause.** The release closes a descriptor that pins the inode, after an `fstat` to check that it is still the same. That ran under the client's mutex. The mount answers nothing until the replay ends, and the replay needs the mutex.

**Fix.** The check reads `/proc/thread-self/fdinfo`, which does not call the file system.

**Tests.** `test_release_does_not_call_mount`.
