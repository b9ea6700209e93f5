// Package bench runs a workload on a cluster of real processes, injects faults,
// and turns the load processes' files into a checked Result.
//
// # Faults
//
// --faults takes all or a list, for studio, job-launch, wide-job, stale-reports and migration-race. Faults come singly,
// 1 to 3 s after the cluster is whole again, and each once before any repeats. A restarted node gets a new load
// process. The nodes that a fault may evict are in parentheses.
//
//   - kill, coordinator: SIGKILL to a random daemon, or the coordinator (That node)
//   - crash: SIGKILL to a daemon and its clients (That node)
//   - restart: kill, and a start within the failure timeout (That node)
//   - freeze, freeze-both: SIGSTOP to a daemon, or to its client too, until it is fenced (That node)
//   - stall: A daemon is paused for 3 s (None)
//   - pause-client: A client is paused, and reads nothing, for 10 s (None)
//   - rolling-restart: Every daemon is restarted in turn, after SIGTERM and SIGKILL alternately (None)
//   - quorum-loss: A majority of the voters is paused for 10 s (None)
//   - restart-cluster: All daemons are killed and started (All)
//   - old-disk, empty-disk: A voter restarts on an outdated or an empty disk (That node)
//   - fence-failure, fence-hang: freeze, with a fence agent that does not work for 10 s (That node)
//   - reset: A node's connections are reset (None)
//   - partition, one-way: A node's traffic is blocked both ways, or outward, until it is fenced (That node)
//   - partial: Two nodes cannot reach each other for 20 s (Either)
//
// The last four route all peer traffic through a proxy, which adds latency.
//
// # Result
//
// A figure that the run could not measure is 0.
//
//   - ops_per_second: Completed operations of the traffic in the measurement, without scans
//   - acquire_p50_us, acquire_p99_us, acquire_p999_us: Acquires that did not wait for a conflicting lock, including
//     those delayed by a failure
//   - echo_p50_us, echo_p99_us, echo_p999_us: The echo floor
//   - local_grant_fraction: Measured grants by the client's own node
//   - no_network_fraction: Measured acquires that the client's own node granted at once: without a peer, a directory
//     lookup or a conflict
//   - local_read_fraction: The part of job_launch, below, that the client's own node granted without a lookup
//   - late_frame_fraction: Playback requests that took over 42 ms, which is one frame at 24 a second, or missed.
//     Those of a paused node do not count
//   - worst_node_p99_us, worst_node_p999_us: The highest acquire_p99_us and acquire_p999_us of any one node
//   - refused_count: Memory refusals in the whole run
//   - checked_grant_count, violation_count, check: The checker's report, over the whole run
//   - peak_memory_fraction: Highest node, of its cap: the larger of peak_lock_memory_fraction (the daemon's count)
//     and peak_resident_fraction (growth over idle_resident_bytes)
//   - bytes_per_resource, lock_bytes_per_resource: Summed growth of resident memory, and of the daemons' own count,
//     at the start of the measurement
//   - mastery_max_over_mean: Mastered bytes per byte of cap, highest node over the cluster, at the end. With start_
//     at the start; with recovery_ just after a recovery
//   - leveling_seconds: Time until that ratio is at most 1.25; −1 if never
//   - migrations_per_second: Highest over 10 s. With final_ over the last 10 s. migration_counts is by trigger
//   - migration_pause_us: Mean time for which a migration froze its group
//   - hot_shots: Time from a shot's move to the first run of 50 grants of which 45 are local
//   - delayed_42ms_fraction, delayed_1500ms_fraction: The part of during_failure, below, that waited longer or missed
//   - recovery_seconds: From the fence agent's confirmation until every survivor has rebuilt its groups and every
//     request that was waiting then is answered. On separate machines, from the first view without the node
//   - outage_seconds: The same, from the failure
//   - unplanned_failure_count: Clients that lost their locks, or died, without a fault that may evict their node
//   - unplanned_suspension_count: Times that a client saw its lease expire, although no fault had hit its node or
//     stopped the whole cluster
//   - daemon_cores, echo_cores, load_cores: CPU time per second, summed over the nodes; also
//     ops_per_daemon_cpu_second
//   - overload: Refusals on the scanning node and elsewhere, the fill, unmastered groups, and the last refusal after
//     the release
//   - join: Seconds from the start of the new daemon until it serves its shards (shard_seconds) and masters 0.9 of
//     the mean (mastery_seconds); −1 if never
//   - roles: For servers and workers, the CPU time per second, and the most that one daemon had of it, of resident
//     memory (also before its first lock) and of lock connections
//   - node_results, worst_node: Figures by node, and the node with the highest p99
//
// latency has the count, p50, p99, p99.9 and maximum of each class:
//
//   - non_conflicting: local, remote and first_use (which needed the directory), and misses
//   - conflicting, all: Those that waited for a conflicting lock; all acquires
//   - worst_node, before_failure: non_conflicting on the worst node; before the first failure
//   - during_failure: From the first failure to the last recovery, the requests of nodes that were not silent
//     meanwhile. It leaves out those that were queued or failed on a conflict, and those with the cause conflict or
//     queued, below
//   - server_, worker_: With --workers, these precede each role's part of non_conflicting, before_failure and
//     during_failure
//   - other_groups_before_failure, other_groups_during_recovery: In heavy-master, requests for groups that are pinned
//     to a survivor
//   - before_join, during_join, during_leveling, after_join: With --join, non_conflicting: before the daemon starts;
//     until it serves its shards, and for at least 1 s; until it has its share; after that
//   - hot_shot, reader_revocation: Edits of a hot shot; writes of an asset that every node holds
//   - job_launch, job_publication: In job-launch and wide-job, all reads of the shared files and directories; their
//     writes
//   - job_creation, job_listing: In wide-job, the locks on new files and on their directories; the listings
//   - unstalled_nodes: In stalls, non_conflicting without the requests that were due while their own node was paused
//   - release_to_grant: From a release to the grant of the waiter that it blocked. One machine only
//   - send_delay: The load process's own lateness, which all other classes include
//   - echo, echo_1_leg, echo_2_legs, echo_3_legs: The echo floor
//
// phases has the seconds after which half, 90% and the last of the nodes had finished, and the last node:
//
//   - join: From the start of the first daemon until each serves. It is polled every 20 to 250 ms
//   - preload: From the first request for a held lock until each node has all of its own
//   - fence: For each lost node, from its failure to its fence
//   - recovery: For each survivor, from a failure until it has rebuilt its groups and has the answers to the requests
//     that the fence found waiting. Of several failures, the longest counts
//   - rejoin: For each daemon that starts during the traffic, from its start until it serves
//
// delays describes the request_count requests of other nodes while a node stalled, or from its failure until its groups
// were rebuilt. For each cause it has the count that waited over 0.2 s, the long_count that waited over 1.5 s, the
// longest wait, and the longest wait after the fence. The history gives the locks. The rest comes from the master and
// directory that the request's node reports just before each of the two times. The first cause that applies counts:
//
//   - conflict: It conflicts with a lock that the silent node held or had requested
//   - queued: Its master is not silent, and it conflicts with an earlier request of these two causes
//   - unknown: Its node reported nothing, as a daemon of release a0055ae does, or is not the first of its
//     load process
//   - master: Its node had the silent node as the group's master, which may have been outdated
//   - directory: The silent node had the directory shard, which a lookup or a migration needs
//   - lookup: A live directory had not answered, mostly because it had forwarded the lookup to the silent master
//   - other: Master and directory were alive; for example, the silent node was a delegate or a migration's target
//
// non_conflicting is the sum without conflict, and short_fraction its part that waited at most 1.5 s. To compare two
// versions, divide one's long_count by the other's count. fence_seconds runs from the failure to the fence, and
// rebuild_seconds from there until every survivor has rebuilt its groups.
//
// memory.csv has two rows a second for each node, and fewer above 256 nodes: seconds from the start of the measurement, node, cap_bytes,
// used_bytes, resident_growth_bytes, mastered_bytes and mastered_resources.
//
// # Method
//
// The echo floor follows the traffic in the same run. Each load process replays its own measured message rate on echo
// daemons, which have the same sockets, event loop and TLS and no lock logic. It keeps its shares of one-leg (local),
// two-leg (one peer) and three-leg (directory, then master) requests, and of releases, which get no reply. A blocking
// notification, and a waiter's ticket with its acknowledgement, each count as one more such message. Migrations and
// confirmations of down-conversions are not replayed.
//
// With --rate 0, each node runs --depth tasks at once, without hold times, of which at most two update a directory or
// publish. --fill is accurate for frames, inodes and opaque. Histograms have an error below 1%.
//
// The clocks of separate machines can drift apart by over 100 ms within an hour. With --clock-server, each load
// process measures its offset every 2 s and writes it to a .clock file. The checker and the report convert all its
// times to the reference clock. The remaining uncertainty follows from the measured round trips and a drift of at
// most 0.1%, and is reported as check.clock_uncertainty_ns. The clock server has no authentication, so run it only on
// the cluster's own network. --start-time is then a time on its clock. Machine K's echo daemon listens on --echo-port
// plus K - 1. On separate machines, --fence-method agent states that a fence kills the node's clients, which
// strengthens the retention check.
package bench
