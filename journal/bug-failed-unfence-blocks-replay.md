# A successor that could not unfence never ended its replay

**Found by** a model-made test of [the successor's unfencing](bug-successor-skips-unfencing.md).

**Symptom.** With a mistyped disk, all calls waited and SIGTERM had no effect. SIGKILL then lost the node's locks.

**Cause.** The end of the replay waited for the unfencing, and every way to stop waited for that end.

**Fix.** After failing for `failure_timeout`, the daemon ends the replay and refuses new requests until it succeeds. Releases and a further restart
work.
`status` shows it as suspended, and `serve --check` fails for a missing disk.

**Tests.** `TestSuccessorThatCannotUnfenceReleasesAndRestarts`, `TestCheckDisksNamesAMissingOne`.
