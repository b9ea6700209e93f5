# A node with 30 locks refused nearly all requests

**Found by** a model-made test with a cap of 512 KiB: a burst up to the limit, its release, and then single locks in 26 split directories.

**Symptom.** 85 to 99% of the requests were refused with "its own clients hold too many locks".

**Cause.** An idle location of a fragment keeps its parent's seal, which takes 5 KB of heap. The cache of idle locations counted only their cells, so it evicted nothing, and the heap did not fit beside the freed cells that were still resident.

**Fix.** An idle location counts its share of the parent's seal, and an unused seal counts whole. The same run then refused 0 of 3,784 requests.

**Cost.** The cache is 1/64 of the cap, so the default cap keeps about 4,600 unused seals. Further ones are fetched again.

**Test.** `TestIdleSealsRefuseNoLock`.
