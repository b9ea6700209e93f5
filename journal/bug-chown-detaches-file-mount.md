# Another node's `chown` detached a mount on a file

**Found by** a model-made test with containers.

**Symptom.** A container had a private file mounted over a shared one. After `chgrp -R` on another node, its next write replaced the shared file's content.

**Cause.** A new owner revokes the name lock. The mount then dropped the entry of a closed file, and `d_invalidate` detaches each mount on it.

**Fix.** It only expires the entry, as it did for directories and open files. Linux before 6.2 cannot do that, and still drops it. So does a later one if a lookup's reply stays unprocessed for 250 ms.

**Cost.** The revocation waits until the receivers of the file's last lookups have run.

**Test.** `TestRemoteChownKeepsMountOnFile`.
