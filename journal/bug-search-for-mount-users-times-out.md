# The search for a killed mount's users timed out

**Found by** one run of the tests of internal/lockfs at a load of about 120.

**Symptom.** The search did not end within `failure_timeout`, so the node requested its own fence. It repeated on a cluster in one PID namespace with 5,000 idle
processes and nearly 2,000 short ones per second, after SIGKILL of a mount and its daemon.

**Cause.** A process can pass a descriptor to a new child and exit, so the search ended only after a listing of `/proc` without a new process. A listing takes
milliseconds, in which a busy machine always starts one. An incomplete search also killed none of the users that it had found.

**Fix.** After two listings, `procfs.VisitProcesses` follows the kernel's allocation of PIDs through `ns_last_pid`. It ends when no process has started during the
inspection of the last one, which does not depend on the number of processes. Without that file it lists as before. The daemon kills the users of an incomplete
search, and needs a complete one only to release the locks. The same cluster now releases the lock after 3.4 s, without a fence.
On an overloaded machine the search may take five times `failure_timeout`, unless ten attempts have failed.

| Beside 1,500 idle processes | Complete searches before | After |
|---|---|---|
| Two loops of `/bin/true` | 9 of 19 | 36 of 36 |
| Two Python processes with 200 descriptors, each forking every 2 ms | 0 of 1, in 11 s | 1 of 4, each within 2.3 s |

**Not taken.** An end after a fixed number of passes would miss a holder that keeps forking. The parent of a new process proves nothing, since an orphan gets
another one and `/proc` does not show which processes adopt orphans. So a node is still fenced if its processes start faster than one thread can read their descriptors.

**Tests.** `TestVisitEndsAlthoughEachListingHasNewProcess` and `TestSlowSearchDoesNotFailEvictionOfMount` failed without the fix. `TestVisitFollowsDescriptorThroughForks` failed with an end after two passes.
