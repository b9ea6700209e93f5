# Checking the engine by simulation

The engine's protocol was reasoned, not proven, and its races are too rare for real processes to reach. `internal/sim`
runs the real engines in five ways. Only the exhaustive search has a checker of its own.

| Test | Method | Largest run without a violation |
|---|---|---|
| `TestSeeds` | Random schedules, faults and workloads; then no faults, every request answered, all memory returned | 100,000 seeds (at a2af26c): 36.2 M grants, 1.08 M migrations, 691,000 rebuilds, 776,000 removals; 48 core-minutes. 15,000 again after the last fix |
| `TestSeedsWithMembership` | The same with the real membership machines: Raft, leases, both fence methods, restarts, clocks 4% fast or slow. No memory pressure | 5,000 seeds, 17,500 removals |
| `TestInjectAtEveryStep` | A crash or a drain of each node, a join or a timeout before each step of a migration, a master's recovery and a directory's recovery | 60 schedules, 1,556 steps, 16,160 runs |
| `TestExplore` | Every order of steps on 3 nodes and one resource | 24 configurations, 12.3 M states; the largest has 8.5 M |
| `TestScripts` | One race in each file of `testdata`, with its transcript | |

The flags `-seed-count`, `-injection-seed-count` and `-exploration-level` select the size. `-run TestReplay -trace-seed N`
prints one run.

## The exhaustive search

A Promela model would check a copy of the protocol. Replaying all engines for each state costs about a millisecond.
But an engine is deterministic, so the search names a node's state by its inputs, runs each distinct transition once on
a real engine, and walks over tuples of those states and of the writes in transit. The 8.5 M states needed 438,000
engine transitions and about a minute. Different histories are never merged, since their clocks differ anyway.

A migration runs against a holder and a ticketed waiter, with the directory as its source, its target or neither. One
or two of these may also happen at any point: a crash of any node, the migration's timeout, a cancellation, a third
request. The cancellation was paired only with the crash. Limits:
only EX; backoff timers fire only when nothing else can happen; states are compared by a 64-bit hash.

## Bugs found

No run of the unchanged engine broke exclusion, sequence or order.

| Bug | Found by | Regression test |
|---|---|---|
| A node that skipped the views in which a member joined and died never repeated a lookup forwarded to it | 1 seed in about 5,000 | `skipped_views.txt` |
| A ticket that answered a superseded lookup was never resent, which hid later tickets and deadlocks | 1 seed in about 10,000 | `repeated_lookup.txt` |
| Lookups, releases, forwards, offers and queries ignored the link window, so a stalled peer took a node over its cap | Seeds with 3,000-byte names; the queries only after the 100,000 seeds, when a watermark changed | `TestReleasesToStalledMasterStayUnderCap`, and the seeds |
| The reclaim sweep asked for the same locks thousands of times, with a pass over all groups each | The check for a spinning `Run` | `TestReclaimAsksOncePerPass` |
| A shard that did not fit never returned, because released records were still reported | Reading | `TestOverflowedShardReturnsAfterReleases` |
| An acknowledgement of an unsent frame made the next `Append` panic | Reading; a fuzz seed confirmed it | `FuzzReceive` |
| Target choice favored the node after a run of full ones | `TestChooseTarget` | The same |

A seed means something else after any change of the engine, so each bug is kept as a script or a unit test instead.

Wrong guesses: filling a cluster at random almost never left a group unmastered; filling it to refusal first, and
letting other buffers take memory up to a watermark, does. One apparent false deadlock victim was a real cycle through
the waiter of a closed session, which the model now follows while a master has it.

Link buffers are bounded by windows, not reserved byte for byte. Near the least cap, with names of kilobytes, that
bound rests on these runs and not on a proof.

## Removed safeguards

`LOFTLOCK_MUTATION_TESTS=all go test ./internal/sim -run TestMutations -v` replaces source text through `-overlay`, so
the engine has no switch for it. All 31 removals are caught, 25 of them within 2,000 random seeds. The others got a
script, where "transcript" means that only the expected transcript differs. An empty cell means not caught.

| Removed | Seeds | Injection | Search | Scripts |
|---|---|---|---|---|
| Generation check | seed 1140: sequence |  |  | violation |
| Superseding at collection | seed 89: order | yes | yes | transcript |
| Ticket sort | seed 1: order | yes |  | violation |
| Ticket disclosure rule | seed 633: no loss |  |  | transcript |
| Unacknowledged grant delays tickets |  |  |  | transcript |
| Repeated ticket | seed 1826: no loss |  |  | transcript |
| New request behind waiters | seed 1: order | yes |  | violation |
| Conversion deadlock check | seed 61: no loss | yes |  | violation |
| Both modes between PR and CW | seed 74: exclusion |  |  | violation |
| Epoch in sequence numbers | seed 1: sequence | yes | yes | violation |
| Epoch increase | seed 1: no loss | yes | yes | transcript |
| Lamport clock | seed 1: sequence | yes | yes | violation |
| Frames wait for their view | seed 9: no loss | yes |  |  |
| Lease check | seed 2: grant without lease |  |  | transcript |
| Duplicate skipping | seed 1: stream error |  |  | transcript |
| Verified flag |  |  |  | transcript |
| Epoch check of a forward |  |  |  | transcript |
| Current directory check | seed 71: exclusion |  |  |  |
| Discard on shard move | seed 7: no loss | yes |  |  |
| Commit compare-and-swap | seed 1: exclusion | yes | yes | violation |
| Freeze of the source | seed 2: order | yes | yes | transcript |
| Dead owner filter | seed 33: leak | yes | yes |  |
| Lookups after skipped views |  |  |  | transcript |
| Value invalidation at a death | seed 12: value block |  |  | violation |
| Value proof in a rebuild | seed 25: value block |  |  | violation |
| Second deadlock round |  |  |  | violation |
| Single victim | seed 27: no loss |  |  | transcript |
| Memory check of a rebuild | seed 345: panic |  |  | transcript |
| Memory reservation |  |  |  | transcript |
| Admission of new locks | seed 17: panic |  |  | transcript |
| Link window | seed 351: cap. After later policy changes no seed of 3,000 did; `TestLookupsAtStalledDirectoryStayUnderCap` was written for it |  |  |  |

## A false order violation

Seed 711889 of 20,000 fresh ones reported a waiter that was passed. The model notes the queue of each master that is fenced, to
check that no disclosed ticket survives without the waiters ahead of it. Here it compared two queues. One request had an
undisclosed ticket at the first master to die, and its node's link delivered nothing to the next. The other was sent 26 s after
that death, and was in the second master's queue when that died too. No master ever had both. The model now requires the
later ticket to have existed at the death at which the earlier one was noted, which leaves every pair of one queue checked.

## The link reserve weakened a workload

Tripling the links' reserve ([memory-layout.md](memory-layout.md)) halved the record limit under the pressure workload's cap, so
that an overrun stayed below the cap. A review noticed it ([design-review.md](design-review.md)). That cap is now tripled too.
The squeezed workload had the same slack and was overlooked at first. Its cap is tripled as well, which restores the reserve's share of it.

## Random demotions seldom reached a partial copy

Most of their groups were claimed whole, or the node was promoted first. `TestSeedsWithTakeovers` lets the claims narrow before each demotion, and keeps
the node's links stalled. A seed then has 12 grants from partial copies, not 0.3, and 40 combined grants, not 5. It found no fault of the
engine in 13,000 seeds, not even the wrong sequence number of a queued read, which a script had shown. All seeded runs promote every node before
they check liveness, so only scripts detect a request that waits for a fence without need.
