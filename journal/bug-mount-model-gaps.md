# The mount's random test lacked faults, and exempted too much

**Found by** a model-made review of the tests.

**Symptom.** It missed each loss through a mapping and the replaced file after an idle period. It let a move be followed 250 ms late, even beside a failed rename.

**Fix.** It now has idle periods, a source that gives `EIO` and `ENOSPC`, pauses, restarts and kills of a daemon, and replacements of a mount. Two workloads add mappings
beside other I/O, and `chmod` beside writes. A move may be followed 10 ms late, and only beside a successful change; 400 seeds passed with no delay at all.
Locks from `SEEK_END` have no exemption, and are also set in concurrent rounds.

It then found [a hang](bug-size-refresh-never-ends.md), [a failed read](bug-read-fails-beside-append.md) and [an old mode](bug-permission-check-uses-old-mode.md).
On overloaded cores, 1 of 1,000 rounds of `copies` still gets the [`EIO` beside a truncation](bug-mount-kernel-limits.md).
The test exempted such rounds for a time, and now fails on each again.

**Test.** `TestSurvivedFault`, and the workloads `mapped-io` and `busy-permissions`.
