# `recover` did not start a cluster after an earlier `--min-epoch`

**Found by** a model-made test of operators' procedures.

**Symptom.** The recovered node discarded its state, and nothing served.

**Cause.** A recovery on an empty disk does not know the earlier epoch offset, so its generation was lower than that of the surviving disks.

**Fix.** A generation without its offset is the time of its recovery. A recovered state that has never served, is the later one, and meets no running cluster moves above the generation that it meets.

**Tests.** `TestRecoveryOnEmptyDiskExceedsAnEarlierOffset`.
