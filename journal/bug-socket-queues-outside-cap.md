# The kernel's socket queues are outside the cap (open)

**Found by** a model-made review.

**Symptom.** 140 clients that read nothing have 4.4 MB of events in their sockets, beside a cap of 2 MiB.

**Cause.** The daemon charges only its own buffers. Each connection can also fill `net.core.wmem_default` in the kernel.

**Not tried.** Charging 208 KiB for each connection would allow 700 of them under the default cap, and a buffer small enough for 4,096 would slow every pipelining client.
The queues hold no lock state. The program and a mount's process are also outside the cap, and have their own bounds.

**Test.** `TestSocketQueuesStayWithinTheCap` is expected to fail.
