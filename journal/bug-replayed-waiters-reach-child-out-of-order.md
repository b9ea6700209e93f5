# Replayed waiters of a large directory changed their order

**Found by** the simulator, in 1 of 100,000 seeds with overlapping faults.

**Symptom.** After a restart, a reader was granted before a writer of the same node with a lower ticket.

**Cause.** A new child fragment takes waiters in the order of their arrival. One that was stored before the node had the seal went to the parent first, and a later one straight to the child.

**Fix.** Each waiter is routed by the present seal when it is submitted. A seal that is first needed in the middle of thousands of waiters could still reorder two; no run showed that.

**Tests.** The script `restart_waiters_in_new_child`.
