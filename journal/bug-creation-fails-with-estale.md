# `creat` got `ESTALE` when nodes created and removed one name

**Found by** a model-made test with nine processes on three nodes.

**Symptom.** About 0.3% of the calls of `creat` and `open` failed, and one of `openat2`, for a user other than the mount's.

**Cause.** The mount keeps the directory locked for a restarted creation, but recognized only `openat` as one. Another node could create the name again, and the kernel passes a second `ESTALE` on.

**Fix.** It recognizes the other calls, also of 32-bit programs, and treats an unknown call like them.

**Cost.** An unknown call can keep the directory's lock briefly without need.

**Test.** `TestEachCreatingCallIsRecognized`. The 32-bit and unknown calls have none.
