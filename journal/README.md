# Design decisions

Each file records one decision: the problem, the options with their numbers, and what failed. Its figures belong to the commits that it
names; the [manual](../README.md#documentation) describes the present. The files `bug-*.md` do the same for single bugs, and are named by their symptom.

## The lock protocol

- [Byte ranges in the engine](byte-ranges-engine.md)
- [Indexing byte ranges](byte-ranges-index.md)
- [Hot shots of files that do not group](cohorts.md)
- [Combining equal shared requests](combining.md)
- [Limiting delegations at the first read](delegation-admission.md)
- [Delegating CW](delegation-of-intention-modes.md)
- [Delegating single resources](delegation-of-resources.md)
- [Read-ahead of locked files](delegation-read-ahead.md)
- [Shared locks in a job launch](delegation.md)
- [What three deletions cost](deletions.md)
- [Directory, links and idempotence](directory.md)
- [A drain waits for memory](drain-capacity.md)
- [Early forwards](early-forwards.md)
- [The engine's instructions for an operation](engine-cost.md)
- [Splitting the engine, and bounding every step](engine-roles.md)
- [Racks and sites in placement](failure-domains.md)
- [Groups for names without a frame number](fragments.md)
- [Granting creators and listers in batches](grant-batches.md)
- [Grouping](grouping.md)
- [Rebuilds that lack several users](intents.md)
- [Rotating the cluster key](key-rotation.md)
- [Record layout](memory-layout.md)
- [Making any one node's state fit on the others](memory-reserve.md)
- [One quota for migrations](migration-quota.md)
- [A benchmark with a studio's names, job launches and stalls](mixed-names.md)
- [A move must repay itself](move-forecast.md)
- [Waiter order across a master's death](order.md)
- [Outages are no evidence about links, and a partition has one losing side](outages-and-links.md)
- [Recovery speed](recovery-speed.md)
- [Remastering policy](remastering-policy.md)
- [Replaying a million locks](replay-window.md)
- [The engine's side of a restart](replay.md)
- [How long to wait for machines after a power loss](restart-wait.md)
- [Rounds that survive later views](rounds.md)
- [Sequence numbers](sequence-numbers.md)
- [Shard backups](shard-backups.md)
- [Serving a silent node's groups before its fence](takeover.md)
- [Rebuilding a group from its users](user-sets.md)
- [Workers in the engine](workers-engine.md)
- [Moving a working set in one batch](working-set-batches.md)

## The daemon

- [One limit for the daemon's buffers](buffer-limit.md)
- [The cost of a wake-up](cold-requests.md)
- [One pool of credit, and no relays](credit-pool.md)
- [Speed outside the engine](daemon-speed.md)
- [The event loop](event-loop.md)
- [Peer connections at 1,000 nodes](peer-connections.md)
- [Staying resident and scheduled, and stopping last](residency.md)
- [1,000 loaded daemons on one machine](thousand-daemons.md)
- [Connections, status and listings with 1,600 workers](workers-in-the-daemon.md)

## Membership and fencing

- [What a view costs](cost-of-a-view.md)
- [What the fixes since 09267677 cost](cost-of-the-fixes.md)
- [Why a missing machine does not count as fenced](deleted-machines.md)
- [Deciding demotions](demotion-membership.md)
- [One failure detector](failure-detector.md)
- [Agreeing with the real fence agents](fence-agents.md)
- [Leases and fencing](fencing.md)
- [A busy event loop stopped lease renewal](lease-starvation.md)
- [Splitting membership, and its second network stack](membership-packages.md)
- [Membership at 1,000 nodes](membership-scale.md)
- [The quorum file](quorum-file.md)
- [Restores that looped or lowered sequence numbers](restored-voters.md)
- [Stops, restores, key changes and damaged files](routine-restarts.md)
- [A lack of CPU time caused elections and fences](saturation.md)
- [Voters that restart on stale disks](stale-voter-disks.md)
- [Succession in the view](succession.md)
- [Voters follow racks and sites](voter-placement.md)
- [Membership of 1,600 workers](workers-membership.md)

## Clients, paths and commands

- [Byte ranges in the clients and the mount](byte-ranges-clients.md)
- [The C library](c-library.md)
- [Replay in the Go client and the daemon](client-replay.md)
- [Serving clients in turns](client-scheduling.md)
- [The Go client's request path](client.md)
- [The embedded client](embedded.md)
- [Who holds, who blocks, and evicting a holder](holders.md)
- [Listing locks](lock-listing.md)
- [A public cache of idle locks](lockcache.md)
- [Hiding the names of other users' locks](name-visibility.md)
- [Reporting a path that changes under its lock](path-changes.md)
- [One lock for each file](path-locks.md)
- [Who reads the Python client's socket](python-client.md)
- [Shortening the Python client's round trip](python-short-path.md)
- [The request path at saturation and at studio load](request-path.md)
- [Shared-memory rings for hot clients](rings.md)
- [The descendants of `run` under lease fencing](run-under-lease-fencing.md)
- [Covering a command's descendants](run.md)
- [Sets of locks](sets.md)
- [Tree locks](trees.md)

## The mount

- [Enforced locks](enforcement.md)
- [Advisory locks on the mount](mount-advisory-locks.md)
- [A mount across a restart of its daemon](mount-daemon-restart.md)
- [Sizes, whole writes and mappings in the mount](mount-data.md)
- [Replacing a mount's process](mount-handover.md)
- [A mount whose source hangs](mount-hung-source.md)
- [Barriers that depend on the kernel's version](mount-kernel-probe.md)
- [Locks that Linux keeps local to a node](mount-local-locks.md)
- [Changes of names across nodes](mount-names.md)
- [Reads and mappings from the source's cache](mount-passthrough.md)
- [Permissions in the mount](mount-permissions.md)
- [Starting a mount](mount-replacement.md)
- [A running program on a mount](mount-running-programs.md)
- [Several nodes in one directory](mount-shared-directories.md)
- [Making the mount's source coherent](mount-sources.md)
- [The mount's speed](mount-speed.md)
- [What the mount lets the kernel cache](mount.md)

## Measurements

- [Baseline](baseline.md)
- [Attributing delays to their causes](delay-attribution.md)
- [Measuring the loss of racks and workers](farm-benchmark.md)
- [Earlier figures](earlier-figures.md)
- [The studio and the farm on separate machines](final-runs-at-scale.md)
- [The cost of each interface](interface-costs.md)
- [Less time outside the engine](kernel-time.md)
- [The load generator](load-generator.md)
- [How to compare with the peers](peer-benchmark.md)
- [The rewritten engine against the release](release-comparison.md)
- [Where the time goes](roofline.md)
- [Runs on separate machines](separate-machines.md)
- [The studio's steady figures after workers and racks](steady-comparison-with-workers.md)
- [Finding the holders of a dead master's groups](survey.md)
- [Takeover, combining and restarts at full size](takeover-at-scale.md)
- [Where the time goes on a farm of 2,000 nodes](time-breakdown-farm.md)
- [Where the time goes with shard backups](time-breakdown-shard-backups.md)
- [Where the time goes at studio load](time-breakdown-studio.md)

## Reviews and checks

- [Bounding the checker's memory](checker-memory.md)
- [Design and documentation review](design-review.md)
- [The fault matrix](fault-matrix.md)
- [Elections and pairs of faults](fault-pairs.md)
- [Checking a history at studio size](history-checker.md)
- [A third black-box check](independent-check-3.md)
- [Fourth independent check](independent-check-4.md)
- [The check after the fixes](independent-check-5.md)
- [A model-made check of the promises, from 050ec24 to c7b9a15](independent-check-6.md)
- [Two recorded checks of the promises](independent-check-7.md)
- [The independent check](independent-check.md)
- [File locks, intermittent load and delegation in the black-box test](independent-file-locks.md)
- [The local cluster](local-cluster.md)
- [Reviews of loosened tests](loosened-tests.md)
- [Testing the mount against a model](mount-model-test.md)
- [Checking the engine by simulation](simulation.md)
- [A second black-box check](soak.md)
- [One process for each test of the mount](test-process-isolation.md)
