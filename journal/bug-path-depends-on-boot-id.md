# A container with its own boot ID got other names for a local file

**Found by** a model-made test of the clients.

**Symptom.** A process in a container that mounts a file over `boot_id`, and one outside, both held EX on one file through different paths.

**Cause.** The names of a local file start with the boot ID, which each caller read from its own `/proc`.

**Fix.** A caller that finds `boot_id` replaced asks its daemon, whose node status now has the boot ID.

**Cost.** One status request for each resolution in Go, and for each connection in Python, only in such a container.

**Tests.** `testOtherBootID` in pathlock, and Python's `test_caller_with_other_mounts_conflicts`.
