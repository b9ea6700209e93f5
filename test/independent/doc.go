// Package independent is a black-box test of the promises in docs/guarantees.md. A language model wrote it from the
// promises and the user documentation, and its checks without reading the implementation or its other tests. The
// workload of the restarts also draws on the reports of earlier bugs, and the faults of workers on the implementation.
//
// It uses only the loftlock executable, the Go and Python clients and package embedded, and has its own supervisor,
// proxies, fence agent, recorder and checker. Each check has a test that gives it a correct record and a violating
// one.
//
// It starts five daemons with a cap of 2 MiB, under each fence method. On each node, separate processes use the Go
// client, the Python client, loftlock run and, under agent fencing, loftlock mount. Python is left out without
// python3, and the mount without root and FUSE. Each process appends every call and answer to a file, with the
// machine's monotonic clock, so its record survives SIGKILL. Two of three library clients keep writing after they
// have lost their locks, until a fence kills them. Groups are moved between nodes throughout.
//
// # Workloads
//
//   - Busy and mostly free resources: Every mode and kind, two lockspaces, try-locks, timeouts, conversions and value
//     blocks, through the synchronous and asynchronous methods
//   - Sets, in the long form and the soak: LockAll of overlapping resources in any order and mode, with and without a timeout
//   - Owners: Locks in ascending order, and deadlock cycles of two, three and four owners, with shared and exclusive
//     holders
//   - Conversions with DemoteOnDeadlock: Demotions, also racing with a timeout
//   - A cache: Locks that are released or converted down only on a blocking or reclaim notification
//   - Files on the mount: Shared and exclusive flock, fcntl and OFD locks on whole files, try-locks, F_GETLK, and
//     release by unlock or by close
//   - Assets: Readers with AllowDelegation, and rare requests that recall the delegations
//   - Watchers: WatchMembership on every node
//
// # Checks
//
//   - Exclusion: No two conflicting holds overlap in time. Holders also append to one file for each resource, in
//     which conflicting writers must appear in order of sequence number.
//   - Sequence: No number repeats, and a request gets a higher one than every grant that arrived before it was sent.
//     Only two requests with AllowDelegation may share a number.
//   - Retention: Clients hold one lock for their whole life, which other nodes keep trying to take. A connection ends
//     only with its daemon, and a daemon exits only when told to or declared dead.
//   - Order: A request passes no conflicting waiter that has a lower ticket, or whose ticket arrived before the
//     request was sent.
//   - No loss: Most requests have no timeout. After each fault, and before the next, every earlier request must have
//     a grant or a documented error.
//   - Cap: Peak lock memory is at most the cap, and resident memory at most 32 MiB more. Filling the nodes must cause
//     refusals, each with a hint.
//   - Resumption: While the node stays down, a survivor must get its lock, and the survivors' requests their answers,
//     within 30 s.
//
// The client documentation adds these claims, each followed by its check:
//
//   - A valid value block is the last one stored. It is invalid after InvalidateValue, or a PW or EX holder's death.
//     Each writer stores its sequence number. A reader in CW, PR, PW or EX gets the last writer's, or an invalid
//     block; without a fault, and with an NL lock held, only the former. A reader in NL or CR gets a value that was
//     stored, untorn.
//   - A canceled request has one outcome and leaves no queue entry. Cancellations race with grants, and the queue is
//     read after each confirmed one. Once all clients have exited, no lock or request remains.
//   - Unlock and a down-conversion return once a try-lock on any node would see them. Each ErrWouldBlock needs a
//     conflicting request that was not yet confirmed as released or canceled.
//   - A deadlock has exactly one victim, and nothing else has any. Owners lock one set of resources in ascending
//     order and another in any order. Each victim needs a cycle, of up to four owners, and no cycle may have two. A
//     missed deadlock fails the no-loss check.
//   - A conversion with DemoteOnDeadlock is never a victim, and WasDemoted is accurate. Each demotion needs a cycle.
//     Without one, no lock that conflicts with the previous mode was granted in between.
//   - A lock with OnBlocking is notified when it blocks the first waiter, and not for a try-lock or its own
//     conversion. Holders release only when notified, so a missing notification fails the no-loss check. Each
//     notification needs a conflicting request of that mode.
//   - A node under memory pressure asks for its reclaimable locks. None stays unasked for 3 s above the shed
//     watermark, and none is asked for before the node has used a third of its cap or has had a refusal.
//   - WatchMembership reports each change once, in order. The watchers of all nodes are compared.
//   - An embedded node keeps the same promises. Its in-process locks are recorded while it is killed, paused, cut
//     off, closed and shut down.
//   - The command of loftlock run never runs without its lock. A grandchild in its own session writes without
//     checking anything, and every write counts.
//   - flock(2) works across mounts, and a holder reads what the previous one wrote. Processes increment a counter in
//     a file; no value may repeat or decrease.
//   - An election, a stall of half of failure_timeout, a connection reset, a paused client or a minute without quorum
//     revokes nothing. No daemon exits and no fence runs. Only the test's long form and its soak check this.
//
// # Faults
//
// These are the names for -faults:
//
//   - Only migrations: migrate
//   - Idle periods of 4 s between bursts of up to 1,400 requests a second on each node. No node may be suspended:
//     intermittent-load
//   - Kills: kill-daemon, kill-coordinator, kill-two, kill-clients, power-off, failing-fence
//   - Pauses: pause-daemon, pause-clients, pause-both, pause-near-timeout, stall-daemon, stall-coordinator
//   - Network: isolate, isolate-coordinator, partition-two, partial-partition, block-inbound, block-outbound,
//     lose-quorum, reset-connections, slow-links
//   - Restarts, of daemons alone or with their clients: restart-quickly, reboot-quickly, restart-cluster,
//     reboot-cluster
//   - Disks: old-disk, empty-disk, old-disk-voter-down, empty-disk-voter-down
//   - Planned stops: drain, terminate, terminate-without-holders
//   - Operator commands: acknowledge-fence, recover
//   - Kills, pauses and partitions at once, during recovery: overlapping-faults
//   - Memory: memory-pressure, kill-under-pressure
//
// # Workers
//
// The scenario workers has three servers and three workers, with the same clients and checks. Its short form has
// isolate-workers and worker-churn, and its long form all faults above and these:
//
//   - All workers at once: isolate-workers, isolate-workers-and-server, power-off-workers, stall-workers,
//     failing-worker-fences
//   - One worker after another is powered off, and replaced by a daemon with an empty disk: worker-churn
//
// # Restarts that keep the locks
//
// The faults above accept that a daemon's exit ends its clients' locks. The scenario restarts does not. Each direction of
// its links has a mean delay of 1 to 10 ms, and its cap is 32 MiB. Its short form has six of these faults, with a
// failure_timeout of 12 s. Each name takes the suffix -sigterm or -sigkill:
//
//   - restart, restart-coordinator, restart-two, restart-all, rolling-restart, restart-long-queue
//   - With a late daemon, or clients that are stopped for a part of failure_timeout: late-start, late-replay,
//     overlapping-restarts
//   - With a stall or a link outage of that node: restart-after-stalls, restart-in-stall, restart-in-outage
//   - With another node's fault: restart-beside-stall, restart-beside-drain, restart-beside-outage
//
// Before each, staged clients take about 2,000 locks on a restarting node: in groups that it masters, in frame sequences
// that others read, and in a large directory with waiting conversions. They also build queues, and hold byte ranges and
// value blocks. During the fault they release some, and other nodes request and convert the rest at fixed times. Each
// mount holds a flock, an fcntl and an OFD lock throughout, writes under them, and appends to one file without a lock.
//
// All checks above apply, and these:
//
//   - restart-fence: No fence runs. Only the signaled daemons exit, after SIGTERM with status 0.
//   - restart-session: No client or mount loses a lock, no release fails, and calls wait. Only a new run, a request on
//     a draining node and a try-lock on the mount may be refused.
//   - restart-number: No ticket changes, and no sequence number of a Go client's held lock.
//   - restart-value: A value block stays valid if only the restarting node's NL lock retains it, unless it was stored
//     before its master's exit.
//   - append: A read on the mount has each line whose append had returned on any node, and none twice.
//
// # The long form and the soak
//
// The long form adds eleven scenarios, and runs one for every two cores at a time. Select one as in -long -run
// Promises/large. The faults of each are in parentheses.
//
//   - large: A cap of 40 MiB, and 100,000 held names that are a group each. After each fault, every other node tries
//     each name in EX (A second and third death, a join, a drain or connection resets while status shows a recovery;
//     a death during a join or during forced migrations; one and three deaths on a full cluster)
//   - local-fence: The local fence agent does the killing (Twelve of the kills, pauses, partitions and restarts)
//   - only-voter: One voter, lease fencing (Its restart. Its old or empty disk, which lacks the removal of a running
//     member: it must stay stopped until recover)
//   - embedded-agent, embedded-lease: Three of the five nodes are embedded in a program, which runs the Go workload
//     in-process and serves the other clients through the socket (21 faults, mostly of those nodes. Shutdown with and
//     without holders. Close and a new Start in a program that keeps writing, while the fence agent fails)
//   - twelve-nodes: Five voters, and 24,000 held names as in large. The recovery's barrier has inner nodes (The
//     coordinator and a second voter are killed, paused or cut off together; the interrupted recoveries of large; six
//     of the others)
//   - seventy-nodes: Five voters, and only Go clients. Membership follows its rules for large clusters (13 kills,
//     pauses, partitions and restarts)
//   - slow-network: Each direction of each link has its own mean delay of up to 10 ms, with exponential jitter (19 of
//     the faults above. In the other scenarios, slow-links is such a delay of up to 60 ms)
//   - restarts-without-delay: Lease fencing, and no delay (All restarts that keep the locks)
//   - workers-lease: workers under lease fencing (The faults of workers)
//   - worker-restarts: restarts, with four servers and four workers (All restarts that keep the locks)
//
// The soak repeats checked rounds of eight faults, while clients also lock names that are never used again. Four
// daemons run throughout, and it prints their resident memory every 30 s. It fails if the median of the last quarter
// exceeds that of the second quarter by more than 2 MiB. At the end of the soak and of the long form, each node must
// keep no records, and buffers of at most 1/32 of its cap and 256 KiB.
//
// # What it does not cover
//
// All processes share one kernel and one clock, so it has no clock drift, packet loss or loss of unsynced writes. It
// has at most 70 nodes, all with the same cap, and a steady load of a few thousand recorded requests a second at
// most. It does not test:
//
//   - connections between servers that are dialed on demand, which needs over 256 of them;
//   - the local fence agent against an embedded node, or such a node's resident memory;
//   - deadlock cycles of more than four owners, or through conversions and owners at once;
//   - notifications, owners or canceled conversions from Python;
//   - a second exit during a replay, a client that never replays, or a restart on a full cluster;
//   - WatchSuspension, pinned groups, or which groups the remastering policy moves;
//   - file operations on the mount other than open, whole-file locks, read, write, append and close.
package independent
