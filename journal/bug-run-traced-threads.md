# `run` did not stop the threads of a job under a debugger

**Found by** a model-made test of the clients in this round.

**Symptom.** A job with 64 threads in `gdb -batch` kept writing after the next holder's grant, under `lease` fencing.

**Cause.** In a traced process, SIGSTOP stops one thread until the tracer passes it on, and the tracer had been stopped first.

**Fix.** Each thread gets its own SIGSTOP.

**Tests.** `TestTracedThreadsStop`.
