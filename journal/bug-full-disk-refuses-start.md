# A restart on a full disk got the node fenced

**Found by** a model-made test of operators' procedures.

**Symptom.** `serve --check` passed, and each start then failed to create `clients.new`.

**Cause.** The registry was always replaced by a new file.

**Fix.** On a full disk it is overwritten, with its version cleared until the header is written, so that an interrupted write proves nothing. Its
blocks are allocated for twice its sessions, as a successor needs. `serve --check` tries a write.

A review of the other steps before the replay found two more waits. The registry's `fsync` now runs in the background if there are sessions, and [the
log](bug-blocked-standard-error.md) no longer blocks. The remaining failures, of the key, the users and the fence devices, are those that `serve
--check` reports.

**Cost.** A power loss just after such a start can destroy the registry. The node then needs a fence in place of the proof of its reboot.

**Tests.** `TestRestartOnAFullDiskKeepsLocks`.
