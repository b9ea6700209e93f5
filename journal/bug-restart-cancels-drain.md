# A restart canceled a drain

**Found by** a model-made test of the operator's procedures.

**Symptom.** The daemon of a draining node was restarted or crashed. Its successor admitted new jobs.

**Cause.** The drain was only in memory.

**Fix.** An operator's drain writes the incarnation to `<socket>.drain`, and a cancellation removes the file. The successor of that incarnation drains after its replay.
A model-made review found that it refused a cancellation during that replay, and then drained. It now accepts one.

**Cost.** None. The write is not awaited, so a crash just after the command or its cancellation can still undo it.

**Tests.** `TestSuccessorContinuesADrain`, `TestDrainIsCanceledDuringAReplay`.
