# A successor never registered its storage key

**Found by** a model-made test of operators' procedures, with `fence_scsi` and an emulated disk.

**Symptom.** After a restart with held locks, a changed key stayed unregistered, so the next fence succeeded without effect. Lost registrations were not
restored, so the disk rejected healthy nodes. With a newly added storage agent the daemon refused to start, and its node was fenced.

**Cause.** A successor skipped unfencing because it had not been fenced, whatever its devices said. It also needed a record that only a daemon with such an agent writes.

**Fix.** A daemon whose predecessor's clients still run joins first. As a successor it checks each storage device beside the replay, and runs `on` where it has no access.
The clients' calls wait for that. Simply running `on` could undo a fence that came just after the admission, while holders run. So `fence.RestoreAccess` needs a new lease
before `on` and after it, and [withdraws the access](bug-slow-unfence-undoes-fence.md) without the second.

**Cost.** One `status` of each device delays the end of a replay. Between the admission and `on`, about a second, a fence with a changed key still has no effect: the coordinator
has only the new configuration, and `on` before the admission could undo a fence.

**Tests.** `TestSuccessorRegistersItsStorageKey`, `TestRestoreAccessUndoesNoFence`.
