# Reviews of loosened tests

Four commits changed a test or a benchmark so that it asked for less, or claimed to undo such a change. This is a model-made
review of each, by a model that did not write them. None was both necessary and as strict as what it replaced.

## d0fd0f7: the black-box test

| Change | Finding | Action |
|---|---|---|
| The short form's delays were multiplied by four | Weaker, on every machine. The reason holds only for small ones: the full load took 214 CPU seconds in 70 s | Restored from 8 cores on. It passed with 73,475 checked requests at a load average of 350. Smaller machines still run the reduced load, and `-long` the full one |
| A client that cannot connect records nothing | The old test was wrong for a daemon that does not listen yet, since no lock is lost. The replacement also excused a running daemon that drops new connections | Restored for every error except a missing socket and a refused connection |
| The mount is tested only as root | Needed: only root can force the removal of a killed mount. As root it is as strict | Kept |
| A client that dies of a signal that the test did not send fails the test | Stricter | Kept |

## de80691: the simulator's bound on busy runs

The old bound of 5,000 consecutive runs was wrong for slices of 1 to 4 units: the commit's seed made steady progress. The new
bound of 40,000 allows at most 160,000 units, an eighth of what the default slice allows, and still finds an endless loop. But an
engine that spins without any progress for 5,000 to 40,000 runs now passes. A replacement that is as strict counts only the
consecutive runs that do no work against 5,000, and bounds the units of work separately.

## d97e556: the benchmark's least cap

With 400 nodes and caps of 16 MiB, an asset that every node held did not fit in one group, which may take 4.5% of a cap. The
commit raised the default cap to 112 KiB for each node. The benchmark was right: the daemon refused locks although the cluster had
room. The larger default is removed. What remains is the least cap with which a cluster of that size can form at all.

## b52b25e: the cap of the squeezed seeds

The commit says that tripling the cap restores the check. It restores the links' share of the cap, but an overrun is caught
only when it exceeds the slack between the record limit and the cap. That slack is the link reserve, 24 KiB × (members + 2),
or half the cap if that is less. For five members it was 128 KiB before the commit and 168 KiB after it, against 56 KiB
before the reserve was tripled. So the commit made the check weaker still. A replacement that is as strict compares the
records with the record limit after every step, and also runs at the least legal cap.

## Outcome of the last three

Another model, which wrote none of the replacements, checked them.

| Commit | Replacement | Check |
|---|---|---|
| de80691 | At most 50 consecutive runs without work, and 1.28 million record accesses without input | Stricter than both earlier bounds. A mutant that spins for 99 runs fails in its first step |
| b52b25e | Records are compared with the record limit after each step, and half of the seeds that lack memory use the least cap | With every memory check 16, 32 and 64 KiB too lenient, 0, 3 and 14 of 600 seeds fail, all by the new check. It allows 4 KiB and 1% of the cap, where the slack was 168 KiB |
| d97e556 | Above 4.5% of a cap, only resources with many locks are refused | `TestAssetThatEveryNodeHoldsIsAdmitted`: 400 engines with 16 MiB get all 48,000 locks. Real daemons need 19 MiB for the links of 400 nodes |

## Every test that changed from b52b25e to f2bbf51

The same model read each changed or deleted test. These were not as strict as before:

| Test | What was lost | Action |
|---|---|---|
| `TestHotShotsFollowTheirUsers` | Its `opaque` case. b52b25e has 90% of the grants local. With the same parameters the rewritten engine had 67%, and 71% with `flat` names | A regression of the product, not of the test. It remains: the files of a fragment move together, and flat names have lost their cohorts |
| `unverified_location.txt` and the random seeds | Without an edit, they no longer caught the mutations "verified flag" and "epoch check of a forward". Four new mutations were not caught either | One new script for each of the six. No safeguard was redundant |
| `TestPeerMessagesRejectTruncation` | One message type of 59 was still checked | Every type is checked for truncation, and for each field's round trip |
| `TestAlternatingUsersWithStaleReports` | `flat` names had no bound on moves or refusals. `opaque` names became `uuids` | `flat` peaks at 545 moves a second, since the budget now counts bytes. Its bound is 600, without a refusal. `opaque` falls from 10 to 6 a second, which is not the required half, and stays out |
| Three restart tests of `membership` | 2 to 6 s were added to their limits | Right for a power loss, after which views are 2 s apart; 4 s was too little. A new test keeps 1.5 s for a restart without a reboot |
| `TestTakeCover` | Deleted with its function | Three of its graphs now run in the simulator. The fourth, a tree of seven nodes, now costs four nodes instead of three, because the end with more failures is removed |
| `TestIndependentLoadProcessesAreMerged` | It ran only with a clock server | It runs with and without |

These changed with the intended behavior: the drains in `TestRestartWithNewAddressesFindsVotersThatAreNoSeeds`, the serial power
losses in `TestOldDiskOfOnlyVoterCannotForgetAMember`, the longer wait of joins for a recovery, the removal of idle members in
the invariant checker, the cluster ID in `TestNewMachineRejectsBadConfig`, the leaves in the sizing formula, the heap of a
`crypto/tls` connection, the equal numbers of delegated grants, and the tests of deleted code (quota, local queue, record layer,
pollers and launcher).

The others are as strict or stricter. The three rewritten scripts still reach a race, transcripts now show repeated events, the
cycle model excuses fewer victims, and an idle node may access no record at all.

The model excuses a range request from the order check whenever its owner has another lock on the resource, which is wider than
the rule. That weakens no earlier check, but only `ranges.txt` tests which waiters such a request may pass.
It has since been narrowed to the waiters that the owner may block, directly or behind others. An engine whose requests pass every waiter once
their owner blocks one fails seed 680 of `TestSeeds`, and passed 2,000 seeds of the wider check.

Two other suspected weakenings were none. The searches' earlier order check covered only the first waiter, which starts with a ticket and is still covered.
And the seeds promote every running node before they check liveness because lookups may wait for a demoted master; `TestSeedsWithMembership` leaves that to the real protocol.

## Later changes

This is a model-made review, by a model that wrote none of these changes.

| Test | Verdict |
|---|---|
| Membership's `checkResumption` | Weaker, and it hid a double grant. The [system is fixed](stale-voter-disks.md#an-only-voter-that-served-alone) |
| Membership's `TestFaultMatrix` | Weaker than needed: either allowance suffices, so both stricter limits are now checked. They are one fence from the later fault, and two fences for the whole wait. The cells with a death pass with 4 seeds. With neither allowance and 2 seeds, 6 of those cells miss by 0.1 to 1.8 s |
| `TestJoinsAndDrainsWaitForRecovery` | Follows an intended change, with the same tolerance and one more case. A stuck recovery now delays a join by 60 s |
| `TestOldDiskOfOnlyVoterCannotForgetAMember` | Only its setup changed: an only voter that loses all others at once now waits, by design |
| `injectEpochRequest` | The model was wrong: an engine does not report an old epoch for ever. A request that waits 5 s is now dropped, but no assertion used it |
| No delivery to a changed address | The model was wrong: it looked up a host that no longer had the address |
| `network_test.go` and frame fuzzing | Partial, malformed and oversized frames, other versions and idle entries are still tested, and the fuzzer is stricter. No Messenger test asserts that an entry survives while it is being dialed |
| `TestUnmount` | The old test was wrong: it relied on a flock ending while its holder had the file open |
| `advisory_test.go` | The two `ENOLCK` assertions stated that byte ranges are unsupported. `TestRecordLocks` replaces them |
| `TestClientAgainstCluster` | As strict: its timeout of 90 s also exceeded the default `deadlock_timeout` |
| `unmastered*.txt` | Stricter: the old scripts expected an empty dump of a resource that had holders |
| `TestDelegatedLocksRespectGroupLimit` | As strict: only the setup's order changed, and both cases fail before 61195b7 |
| `TestDelegatedFragmentStillSplits` | It fails before 61195b7, by the bound on a step. It is weaker in time: delegation may take 3 s to return after 100,000 plain requests |
| `test/independent` | Two grants may share a number only if both requests allow delegation, which no earlier request did. Only `-long` requires that delegated grants occur |
| `test/faultmatrix`, 211f60e | The old test was wrong: it counted the wait for the other machines to start. The excused time ends before the warm-up and any fault |
| Other tests of `daemon`, `transport`, `eventloop` and `test/faultmatrix`, f2bbf51 to 185912b | No assertion was weakened |
| The simulator's bound on work without input | The old check was wrong: seed 7063563 answers 4,831 requests with long keys in linear work. Its first replacement missed injected work after the last answer, so the reviewer's version now stands. With 3,000-byte names, it can still miss a moderate quadratic cost that the old one caught |

## Every test that changed from a0055ae to 22b5526

This is a model-made review, by a model that wrote none of the changes. It covers the modified and removed lines of the Go tests,
the Python tests and the simulator. The Python tests and the simulator's scripts only gained cases. Renamed identifiers and calls
that follow a new signature are left out.

| Change | Finding |
|---|---|
| "Two nodes serve a group" exempts the copies of a node that has been demoted | Unchanged without demotions, and needed with them, but **wider than necessary**. It also passes two copies of one generation, and a healthy node's copy that is older than a demoted node's. Exempting only the older generation passed 1,500 seeds |
| The earlier seeded tests and searches run without `AllowsDemotion` | Their checks are the same, but they **no longer cover the daemon's configuration**, in which value blocks wait for a claim. 300 seeds with demotions check only 11 valid value blocks. With the option on, 1,500 seeds passed |
| The search's `checkSequence` compares a read with the numbers at its request | Only in the new takeover searches, where two reads can be concurrent. It **lets a read without delegation repeat that number** |
| The search checks exclusion by mode, and skips the order check for seals and takeovers | As strict for the earlier configurations, in which every pair of clients conflicts |
| The model's failed try-lock needs a conflict | Stricter. It still excuses the same connection's unconfirmed downgrade, which hid a fault of combining |
| The simulator's workloads | The earlier seeds draw the same scenarios and requests |
| Eight mutations were rewritten | Each removes the same safeguard. Two others no longer matched the source, which fails their test |
| `TestAlternatingUsersWithStaleReports` allows 6 moves a second at the end, not half of the peak | Stricter. At a0055ae half of the peak was 11.2, 6.7 and 297 for frames, UUIDs and flat names. The last rates are now 4.6, 2.0 and 2.4 |
| `TestHotShotsFollowTheirUsers` scales its bound by the unshared fraction | As strict: the fraction is 1 for the four earlier shapes |
| The bounds on flat names' moves and on a heavy master's leveling | Stricter |
| The tests of the vote, the cooldown and cohorts were removed | The mechanisms are gone. `TestDebtStopsAReturningGroup` keeps the cooldown's bound |
| The tests of the limits on ranges were removed | The limits are gone |
| `TestRefusedSplitChangesNothing` uses a scripted daemon | Needed without those limits. It now checks each request, and no longer the engine's refusal |
| The throttle's test was replaced, and the scheduler's rewritten | The throttle is gone. The replacements check exact counts, and the scanners' bound is still 32 |
| Two drain tests expect a holder's new lock to succeed | Intended. `TestShutdownRefusesAHoldersNewLocks` keeps the refusal for a shutdown |
| `TestHolderOfLostLockCannotWrite` waits for the removal of one record, not of all | Slightly weaker: it would miss a second stale record. It gained a case |
| The checker's passes, the short read, the codec's fuzz test and the test of mappings | As strict or stricter |

84de649 narrowed the exemption to the older generation, gave plain reads a strict bound, and turned `AllowsDemotion` on in all seeded runs.
The searches for migrations and seals still run without it.

## 65b082a: the concurrency of the race run

This is a model-made review, by a model that did not write the commit.

| Change | Finding | Action |
|---|---|---|
| `-p 6 -parallel 8`, because daemons lost leases | No assertion changed, but it hid a fault: [needless elections](lease-starvation.md#overloaded-machines) on overloaded machines | The product is fixed, and `TestSlowMessagesSuspendNoNode` has the case. The limit stays, since a daemon without a processor must lose its lease |
| The simulators' packages are left out | For `internal/membership`, a simulation has one goroutine, and `runner` still runs | Kept |

## Every test that changed from 22b5526 to 14a2a5b

This is a model-made review, by a model that wrote none of the changes. Of 47 changed files, those that only gained cases or follow a
new name, signature or version number are left out.

| Change | Finding | Action |
|---|---|---|
| `TestJoinAndRollingRestart` restarts with SIGTERM | Stricter for restarts, but it **dropped the stop and rejoin, which had regressed**. After SIGINT with a remaining holder, the next daemon waited 6 s for a replay that could not come, requested its own fence and exited, in 3 of 3 runs | 2fa6537 fixed the daemon. The old test is back as `TestEachMasterLeavesAndRejoins` |
| `requireSameMembers` allows demotions | Needed by the three tests in which one member stalls. Weaker for eight other calls | Those use `requireSameView`, the old check |
| 8385043 checks `requireMigrationBound` only for the standard policy | Needlessly weaker for frames, which still pass | Restored |
| `TestFaultPairs` lets a stalling node be fenced | Too wide. With 30 seeds, no node with stalls of up to 1.8 s is fenced. With 10, five cells with stalls of 2.5 s need it | Narrowed to 2.5 s, and listed as a limit |
| `TestFaultPairs` draws up to 20% loss, in every seventh cell | No earlier test was stricter, but the default stops just below the losses that [miss the limits](fault-pairs.md). One seed also hides a fault: with 30, **four cells wait 25 to 40 s**, with stalls of 2.5 s in each 2.6 s beside a restart loop | Kept. Both are listed as limits. A lossy cell's limit can no longer exceed the promise |
| `TestWholeClusterRestart`, two tests of disks, Python's killed daemon | Intended: locks outlast the daemon. They still check sequence numbers, and the loss must not precede the lease's end | Kept |
| `TestFailedFenceKeepsOnlyItsMember` | Intended, and exact: a dead member's shards now move before its fence | Kept |
| Membership's invariants exempt a predecessor | Intended. `checkSuccession` takes their place for it | Kept |
| `pendingwrite_test.go` was deleted | `TestEveryCopyIsDetected` has 30 cases for its five, and the test of kills moved | Kept |
| Two mutations no longer matched the source | That fails `TestMutations`, which runs only on request | Updated. Both are caught |

The engine simulator's new exemptions were judged by reading, except for the first:

| Exemption | Finding |
|---|---|
| A client with a conversion between PR and CW misses no event | It **hides a limit that the manual lacked**. Without it, seed 406 of 1,000 grants CW while the client still counts on its PR. The manual now says that neither mode may be used during the call, and that the node is then fenced |
| A replay that lasts a minute gets its node fenced | Only in the workload that fills the memory, as the manual says. It does not check that memory was the cause |
| A request loses its tickets if it may be failing, or missed its failure | Right: the engine has withdrawn it, so its replay is a new request |
| A try-lock may fail on a remnant | Each ends with an observable state of the engine. A fenced node's lasts while any group moves, which is wider than its own group, but stricter than before these checks |
| `hasLaterCopy` | Right: only a demoted node's superseded copy is skipped, and disclosed tickets are still checked |

### Later commits, up to dc9352b

| Change | Finding |
|---|---|
| 4eb2890 skips the mount model's concurrent rounds with `chdir` by default | **Weaker, to avoid failures.** Up to 1% give [wrong results](mount-model-test.md) while directories move. Skipping them also hides hangs and other wrong results. They run again since those faults were fixed, and the model now also allows an old `..` during the move |
| 1b5eb71 averages the request path's allocations over two runs | Slightly weaker: it allows one allocation in 4,000 locks. The count includes the runtime's, so the old test could fail without a fault |
| `TestRestartWithinFailureTimeout` pauses its holder, and expects the successor to exit | Intended. It still requires the holder's end before the next grant, and gained the replay |
| An exited node's remnants last until it leaves the view | Right: its locks stay that long |
| A third mutation no longer matched the source | Updated |
| The engine's tests allow demotion, and the recorded costs rose by 0.6 to 1.3% | Right: that is the daemon's configuration. The tolerance is the same |
| Tests start their mounts from a permanent thread | No assertion changed |
| Two tests of a restarted only voter take their timeouts from the phase of the epoch period | Its two views take 2 to 4 s by that phase, so the fixed 3 and 4 s held only for some seeds. The limit is now 0.1 s after the second period begins |

## Every test that changed from 54b51be to a2619b8

This is a model-made review, by a model that wrote none of the changes. It includes two older commits, and is based on reading.

| Change | Finding |
|---|---|
| The simulator's model excuses a lost value block only after a daemon's exit | Stricter: most view changes did. Any daemon's exit still excuses every value block, which is wider than the manual. It hides that a restart during a conversion from PR to CW invalidates one, as a script showed |
| The searches' checks cover two clients, conversions and successors | Exclusion and sequence are as strict. Order now compares tickets in every scenario, but no longer covers a waiter that has not received its ticket |
| `awaitAdoption` skips a second restart while a replayed request is unanswered | Right: `replaySession` returns only after `EventResumed`. A grant does not clear `mayRepeatTicket`, so the skip is exact only while `EventQueued` precedes each such grant |
| A client with a conversion between PR and CW may miss events | Stricter. The old mode's remnant lasts until the client's downgrade, as intended |
| The mount model allows an old `..` | Wider, but only for a former parent of a directory that another node is moving. The manual lists it, and the concurrent rounds run again |
| The mount model lets a move be followed 250 ms late | **Weaker.** The manual says "some milliseconds", and 3 ms were observed. Any overlapping rename of another node starts the delay, even one that fails |
| Its other exemptions need the same file, or an ancestor | Stricter, and tested in both directions |
| The soak mounts again after a mount's exit | The exit is still recorded as a lost lock |
| Two tests of the only voter use `waitUntilResumed` | The timeout is 2.1 to 4.1 s by the epoch period's phase, instead of 3 and 4 s. Longer for some phases, but derived from the protocol |
| The recorded costs, 30% loss in `TestFaultPairs`, 40 overlay mounts, restored disks, and the guests' scripts | Stricter |
| 9b56471 starts the second drain of `TestDrainServesTheMountUntilItIsIdle` earlier | As strict: the first drain is still in force, and no assertion changed |
| a011384 puts `TestReplayOfAFullNode` behind `-overload` | **Less coverage.** No assertion changed, but CI does not pass that flag |

The review then confirmed that `awaitAdoption` also skipped clients whose replayed request had been granted. It now skips only those that still wait.

A second model-made review found the two tests of the only voter **weaker**: one allows up to 4.1 s for 3 s, and the other up to 4.2 s for 4 s. Their limits are not restored yet.

## Every test that changed from 09267677 to 6f11a2c1

This is a model-made review, by a model that wrote none of the changes. It is based on reading the differences.

| Change | Finding |
|---|---|
| `TestDescendantsEndWithoutAnyProcessOfRun` replaces `TestDescendantsStopWithoutAnyProcessOfRun` | **Less coverage.** The new test is strict about a daemon that runs or restarts. The old one had a silent daemon and an expired lease, and that bug is still open. It is restored as a known issue |
| `TestCallCosts/Rename` allows 24 lock operations instead of none | **Weaker**, for a reason: a rename now locks both names to exclude a second holder. Every row also has a new limit of no query for holders |
| `TestWaiterOutlastsItsReplayOnAFullSuccessor` fills only the memory that the successor has not reserved | **A lighter workload**, for a reason: other groups cannot take reserved memory. It no longer shows what a reservation that is too small does |
| The simulator gives each successor its predecessor's exact `CountReplayBytes` | **More favorable than the daemon.** After a crash, that reads a record which is rewritten only when the usage has changed by a fraction. No seed has a reservation that is too small |
| `TestDrainWaitsUntilTheOtherServersHaveTheMemory` expects 5 draining servers instead of 6, and waits 6 s more for its last step | The old count left the others above their watermark. The new one is exact, and names both forced drains. The last step's limit is **longer**, 9 s instead of 3 s |
| The mutation "predecessor claims everything" clears the bound of every compact copy | Broader, so easier to detect. The predecessor's own bound has a separate mutation |
| Three tests of a failing writeback make their hole directly in the source | As strict. The old way no longer fails, and two new tests require that |
| Two tests of an inherited connection remove the descendants' mark | As strict for unmarked descendants. Marked ones are now killed, which the new tests require |
| `TestSharedLockPassesWaitersOnlyInsideItsHolder` gets three incomplete dumps instead of one | As strict for the own node and the master. A third node's absence is now accepted, and the simulator checks that such a dump has the own node's exclusive locks |
| The path checks of Go and Python repeat an unanswered check, and wait for the specific error | Stricter: an unanswered check used to pass. A reported change is permanent, so the repetition hides none |
| `TestCheckFindsOneViolationAmongManyBatches` has 2 MiB instead of 8 | As strict: it requires the same numbers of passes, of a smaller state |
| The tests of `.loftlock-root` in names, and `TestReleasedMountOpensSessions`, are deleted | Their code is deleted too. New tests require that outdated path clients are refused, and that such names are distinct. None shows what a mount of a0055ae gets |
| The model's queue order skips a waiter whose owner the failing master does not know | As strict without reused IDs, where a master knows each waiter's owner |
| The simulated load sums effective bytes, and the simulated quorum file has a generation record | They follow the coordinator and the real file |
| Four known issues and seed 703,058 lose their marks; the simulator checks more dumps; the eviction test has separate assertions and a second case | Stricter |
| `--no-quorum-file`, allowed fence programs, an existing `literal.##`, prepared fence devices, `supportsRenameFlags`, the handler of SIGHUP, and the guests' scripts | Only the setup changed, or cases were added |

### Later commits, up to cacbd478

This model-made review is also based on reading. Its model wrote only the last change, which therefore has had no second reader.

| Change | Finding |
|---|---|
| `TestDumpOnFormerDirectoryShowsNewHolder` replaces the known issue `TestListingOnDemotedNodeShowsNewHolder` | As strict about the holders, with two more cases. The dump may now wait until its node gets the view, where the old test required an answer in 2 s. That is needed: the node had no way to learn of the new master |
| `TestKilledRunKeepsLocksUntilItsWriterHasExited` has a case with two killed runs | Stricter. The other cases keep `--close` and their order of kills |
| More signals for the C library's helper, checks of a full source, and a faster starvation of the coordinator; one known issue loses its mark | Stricter |
| `waitUntilSaved` and `createAutomaticWorkerConfig` are extracted | No condition changed |
| The simulated quorum file can fail the accesses of single nodes | Unused by the earlier tests, whose random numbers are the same |
