# The kernel's socket queues could exceed the cap

**Found by** a model-made review.

**Symptom.** 140 clients that read nothing had 4.4 MB of events in their sockets, beside a cap of 2 MiB.

**Cause.** The daemon limited only its own buffers. Each connection could also fill `net.core.wmem_default` in the kernel.

**Fix.** From the fifth on, the nth connection gets a send buffer of the cap divided by 24 n, if that is below 208 KiB. By calculation, 4,096 connections can then take about a fifth of the default cap.
A small buffer for all would slow every pipelining client. The queues are still not charged: that would let clients that do not read take memory from the others' locks.

In a prototype with smaller buffers, 1,000 clients that read nothing under a cap of 16 MiB changed the daemon's own peak by about a tenth, up or down.

**Cost.** Under the default cap, connections beyond about 300 have a smaller buffer; their throughput was not measured. An answer that exceeds it needs the daemon's buffers,
and is refused while other clients' unread answers fill those.

**Test.** `TestSocketQueuesStayWithinTheCap`.
