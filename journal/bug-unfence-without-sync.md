# A fenced node was unfenced with its old dirty pages

**Found by** a model-made test of operators' procedures, with `fence_scsi` and an emulated disk.

**Symptom.** The daemon ran `on` after a fence without `sync`, so buffered writes could overwrite those of the next holder.

**Cause.** Only the unfencing before the join ran `sync`, and a daemon that expects replays skips that one. An agent without the action `status` never
caused a `sync` either.

**Fix.** Both unfencings run `sync` unless the device reports access. In that case they skip `on`, which could undo a fence that came after the
report.

**Cost.** With an agent that has no `status`, a start without a succession runs `sync` twice.

**Tests.** `TestLateSuccessorFlushesOldPagesBeforeUnfencing`.
