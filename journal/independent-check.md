# The independent check

## Problem

The other tests were written with the implementation in view, so they can share its misreadings. A language model wrote
test/independent from the promises, the user documentation, `go doc` and `--help`, without reading the implementation, the
other tests or their checker. No person wrote or reviewed it. test/independent/doc.go lists the claims and their checks.

## Design

- **Own supervisor and fence agent**, on `init` and `serve`, instead of `cluster up`. The agent is a power switch that kills
  a node's daemon and clients, so the record has the time of each kill. Under `agent` fencing a lock counts as held until
  that time, whatever `Valid` says.
- **An audit after each fault.** The next fault could kill a client and hide its lost request, so each client must first
  have all its earlier requests answered.
- **Two intervals for each request**: when it was certainly held, for exclusion, and when the master may have had it, to
  justify `ErrWouldBlock` and deadlock victims.
- **Does it detect anything?** 30 handwritten pairs of records differ in one fact each. With a fence agent that reports
  success and kills nothing, two faults on real daemons gave 66 violations of exclusion and 44 in the shared files
  (seed 517453217).

## Runs

On 2027-01-08, on a 32-vCPU machine at a load average of 100 to 245, with executables built as the code stood.

| Form | Seed | Requests checked | Result |
|---|---|---|---|
| Long, 33 faults, without the mount | 446045105, 372965649, 794146786 | 416,483; 382,553; 352,101 | No violation |
| Long, all 34 faults and four interfaces | 947222826, 373114412, 716080224 | 476,029; 471,901; 476,671 | No violation |
| `overlapping-faults` eight times, `failure_timeout` 2 s | 722645471, 732593197 | 147,244; 164,490 | No violation on the second attempt; see below for the first |
| Soak of 6 minutes, without the mount | 763967365 | 310,200 | No violation. Resident memory of 19 to 22 MiB grew by 40 to 360 KiB |
| Short, on two cores without root | 600417670 | 22,637 | No violation, 43 s |

In the six long runs, a survivor had the failed node's lock after 5.1 to 8.7 s, with a `failure_timeout` of 6 s.

## Findings

No violation of a promise was found. Two statements in the documentation were inexact:

- **A conversion passes more waiters than docs/architecture.md said.** With a CR holder and the queue EX, CW, a conversion
  to PR passes the CW, although CR does not conflict with CW. The first order check reported 16 such cases (seed 339310577).
  The CW waits behind the EX, which waits for the CR, so any other order is a deadlock. The check now accepts a pass only
  if such a chain can exist, and has a violating record without one.
- **`init` leaves `{node}` in `post_fence_command` as it is**, although it replaces it "in fence parameters and arguments".
  The command then failed forever, and no lock of the dead node was released. It now reads `LOFTLOCK_NODE`.

One event was unexplained at the time; see [the stopped processes](#two-stopped-processes-that-vanished). In the first `overlapping-faults` run of seed 732593197, a Go client's record ends abruptly,
without output and without a kill by the harness, and its 12 open requests were reported as lost. Its daemon kept running.
That looks like a signal, on a machine where other programs were killing processes and process IDs were reused quickly,
but the sender is unknown. The harness now fails with the signal's name when a client dies that it did not kill. That has
not happened in any later run, including one of the same seed.

## Wrong guesses

- After all clients had exited, a node still used 1.1 MB of its 2 MiB, which looked like a leak. It falls below 64 KiB
  about 25 s later. The long form and the soak now require that.
- The recorder took a refused connection to a starting daemon for a loss of locks, which gave five false reports.
- The first long runs of seeds 373114412 and 716080224 failed because client.py was edited while they ran.
- The short form first took 98 s on two contended cores, which its load saturated. It now waits four times as long between
  operations. The long form keeps the full load.

## The check before the rewrites

| Form | Commit | Seed | Result |
|---|---|---|---|
| Long, both fence methods | 52b0e11 | 69804297 | 551,285 requests, no violation |
| Long, both fence methods | db7e947 | 615541527 | 540,628 requests, no violation |
| Long, both fence methods | 64c64dc | 918190005 | 501,873 requests, no violation |
| Soak of 30 minutes | e7e5649 | 654671473 | No violation. Resident memory of 20 to 22 MiB grew by 196 to 288 KiB from the second quarter to the last |

The soak began before the last changes: the wider placement window, the mode in a down-conversion's confirmation, the
mount's descriptor table, and the pause of pipelining clients. The last long run came after all of them.

## The check after the rewrites

The recovery protocol, the record layer, membership, the policy and the request path were then rewritten. The old check
passed on the result (126e2f8, seed 226177097), but it held too few groups to interrupt a recovery, and never ran the local
fence agent, `fence ack`, `recover` or an only voter. A language model added those. It left the twelve checks of the record as
they were. It had read the local fence agent before, and read parts of the engine and of membership afterward.

- **`large`.** Each of five nodes holds 20,000 names without digits, most of which another node also holds and asks for
  first, so that it masters them. A further fault starts while `recovering_count` is above zero, and the proxies may limit the
  rate. Random try-locks run throughout, and after each fault every other node tries every name. A try-lock that conflicts
  is only counted; one that succeeds enters the record.
- **`local-fence`** and **`only-voter`**, and the faults `acknowledge-fence` and `recover`.

All runs are on e79764b, on a 32-vCPU machine that had other load. A long form has 99 faults in five scenarios.

| Form | Seed | Requests | Grants | Conflicting try-locks in `large` | Result |
|---|---|---|---|---|---|
| Long | 542559382 | 2,606,791 | 2,369,253 | 6,478,042 | No violation |
| Long | 578555964 | 2,577,932 | 2,339,934 | 6,410,379 | No violation |
| Long | 260221069 | 2,511,451 | 2,270,004 | 6,461,613 | No violation |
| Long | 30791278 | 734,322 | 556,782 | 580,138 | Four scenarios passed. `large` timed out while it filled the cluster; see below |
| `large` again | 30791278 | 2,049,378 | 1,989,780 | 6,408,095 | No violation |
| Soak of 30 minutes, 368 faults | 363886356 | 2,429,299 | 1,700,778 | | No violation. Resident memory of 20 to 23 MiB grew by 96 to 300 KiB from the second quarter to the last |

A survivor had the failed node's lock after 5.1 to 8.7 s. All 36 further faults in `large` began during a recovery. No node passed 92%
of its cap. One death on a full cluster left no group unmastered; three left about 43,000, whose holders kept their locks.
The short form takes 48 s on two cores, and took 50 s before.

### Can the new scenarios fail?

| Defect built into the executable | Result |
|---|---|
| The directory drops the reported records of one group in 2,048 | 37 violations of exclusion in `large` |
| A rebuild's target does not check its memory | A survivor exits in `large`, which violates retention |
| The local fence agent kills no client | 69 violations of exclusion and 125 in the shared files |
| An only voter accepts any answer about its disk | It is reported as active. The record itself had no violation |
| A survey ends before its reports are applied; an inexact report, or a declined one, requires no collection | Not found, in one or two runs of at most two faults. The simulator's mutation test catches the first two |

So `large` finds a loss of records that occurs, but seldom produces the narrow races. Those rest on the simulator.

### Two stopped processes that vanished

`TestPausedClientKeepsItsLock` failed once: the waiter was granted while the holder was stopped. It then passed 360 times
beside load. The cause was `loftlock run`, which this check was running in the same process group. Its supervisor left that
group but not the session, so an orphaned group ceased to be one while a command ran, and became one again at its exit. The
kernel then sends SIGHUP, which here reached only the stopped members. With a loop of `run` in one `setsid` group, the test failed
at the first attempt, with a holder that had died of SIGHUP. So the grant was right, and `run` was wrong. 9be71f1 fixes it, and
that reproduction passes.

The Go client of seed 732593197 fits the same cause, since `overlapping-faults` stops clients beside `run`. Its signal was
not recorded, so that is an inference.

### Wrong guesses and changes to the test

- Pressure on all nodes overloaded nobody, because a dead node's own locks end with it. Only the survivors now take locks.
- The first audit under pressure waited for Python, `run` and the mount, which repeat a refused request, as documented. It
  now waits for them once the pressure has ended.
- After `large`, lock memory missed the limit of 64 KiB in 90 s. An idle node frees about 1.2 MB in 10 s, and then keeps 145 to
  188 kB of buffers. `large` now waits 6 minutes. The limit is 1/32 of the cap, which is 64 KiB elsewhere, and no record may remain.
- At a load average of 194, the fill of seed 30791278 took 102 s of the 90 s allowed. No promise bounds it, so the wait now
  lasts while the locks increase. That failure also printed 341 violations, because the record was read while clients still wrote
  it. The complete record had none, and clients are now stopped first. The first two long runs and the soak preceded this change.

## A second reading of the changed checks

A second model-made review found the three checks that were changed after failures rightly changed, but looser than needed.
The longer wait for a fill now applies only to `large`, for at most 5 minutes. Idle buffers are limited to 256 KiB. The Go
client is audited under pressure after a single death. A failed status request during a fill counted as zero locks;
it is now repeated, as are those behind the checks of unmastered groups and of an only voter's state.

## Embedded nodes, larger clusters and notifications

The tightened checks first passed the long form unchanged (5711dc1, seed 262974348, 2,609,896 requests). A language model then
added five scenarios and four checks from the documentation. It read parts of the client, the engine and the lock table only
after it had written the checks, to build the defects below. The deadlock check now searches for cycles of any length whose requests all
waited at one time. For two owners that is the previous check.

### Findings

| Seed | Violation | Outcome |
|---|---|---|
| 201348843 | Exclusion. `Shutdown` of an embedded node released an in-process client's locks at `drain_timeout`, left without a fence and returned nil, while the program kept writing. It happened every time, also without load | Fixed in f72571f |
| 201348843 | A conversion with `DemoteOnDeadlock` returned `ErrDeadlock` if its cancellation crossed the deadlock answer | Fixed in f479b1a |
| 129185542, 65144963 | During `overlapping-faults`, one node reported the changes of two views under the later epoch, and not in their order, although `WatchMembership` promised "every later change, in order". No change was lost | Fixed: the replicated state records the epoch of each join and departure, in optional fields, and a node reports from those. Relaxing the check to the net change was the alternative |

### Runs

On 8 shared cores of a 32-vCPU machine, after the first two fixes. A survivor had the failed node's lock after 5.1 to 9.4 s.

| Form | Seed | Requests | Result |
|---|---|---|---|
| Long, all ten scenarios, 20 minutes | 129185542 | 4,888,771 | The membership finding in `lease`; nothing else |
| `embedded-agent`, `twelve-nodes`, `slow-network` | 65144963 | 1,251,354 | The membership finding in `twelve-nodes`; nothing else |
| `embedded-agent`, `embedded-lease`, `seventy-nodes` | 690800021 | 736,187 | The first membership check failed in `seventy-nodes` on epochs alone; the corrected one accepts that record |
| `seventy-nodes`, `slow-network`, on 6dac63a | 157797453 | 467,834 | No violation |

With equal seeds on two cores, the short form took 58.6 and 57.1 s, and 49.9 and 58.9 s before.

### Can the new checks fail?

| Defect built into the product | Result |
|---|---|
| `WasDemoted` is never true | Over 300 violations of the demotion check |
| A lock is notified of its own conversion | 6 violations of the blocking check |
| No holder is notified when the first waiter leaves the queue | Unanswered requests |
| No holder is notified again after a conversion is granted | Not found in one run of two faults. Whether a client can observe it was not established |
| No reclaimable lock is asked for | 40 violations of the reclaim check |
| A deadlock probe stops after three owners | Unanswered requests on the ring of four |
| Every member of a cycle can get its probe back | 16 violations of the deadlock check |

### Wrong guesses and changes to the test

- The defect of the first waiter was missed while the cache gave up its locks at once, since a queue seldom formed. It now
  takes up to 20 ms, and more waiters time out. One cached resource is never moved by force, because a migration repeats the notifications.
- With owners on all 70 nodes, the workload's own queues made each audit last 35 s. About five nodes now run the owners.
- The first membership check took an event's epoch as part of the change, and so called the reordered changes missed. No
  document says which epoch an event has. The check now dates a change by the lowest epoch reported, and still fails on that order.

## The final check

A language model that had written none of the code or tests ran the test and reviewed the latest changes to fault tests.
The runs shared a 32-vCPU machine, with 4 cores for a soak and 16 to 20 for a long form. Every run is listed.

| Form | Commit | Seed | Requests | Faults | Result |
|---|---|---|---|---|---|
| Soak | ac5d8d2 | 629440288 | 195,715 | 24 | **Exclusion and sequence violated** through the mount, after 3 minutes |
| Soak | ac5d8d2 | 328563797 | 732,463 | 88 | **The same**, after 10 minutes |
| Long | ac5d8d2 | 977958327 | 4,635,306 | 193 | No violation |
| Long, with the stricter membership check from here on | ac5d8d2 | 143019463 | 4,592,413 | 193 | No violation |
| Short, with `scanChildren` forced | ac5d8d2 | 963698609 | 35,628 | 13 | No violation |
| Soak | A trial fix | 570553028 | 604,106 | 88 | No violation. Stopped after 10 minutes, when another fix was committed |
| Long | 4db6c6e | 831000874 | 4,749,570 | 193 | No violation |
| Long | 4db6c6e | 715150979 | 4,668,819 | 193 | No violation |
| Soak of 30 minutes | 4db6c6e | 857865204 | 2,890,269 | 304 | No violation. Resident memory of 19 to 23 MiB grew by 140 to 376 KiB |
| Soak of 30 minutes | 4db6c6e | 629440288 | 2,870,870 | 304 | No violation. Resident memory of 20 to 23 MiB grew by 104 to 352 KiB |
| Soak of 30 minutes | 45e6519 | 720674516 | 2,416,834 | 272 | No violation. Resident memory of 19 to 23 MiB grew by 128 to 256 KiB |
| Long | 45e6519 | 500411679 | 4,456,569 | 187 | **Resumption failed** in `only-voter` and `seventy-nodes`, through two errors of the harness; see below |
| `only-voter`; five faults of `seventy-nodes`, with the corrected harness | 893c610 | 500411679 | 160,359 | 11 | No violation |
| Five faults of `local-fence` and `embedded-agent`; short | 893c610 | 744571700; 539449541 | 107,727 | 23 | No violation |

With the default `failure_timeout`, a survivor had a failed node's lock after 5.1 to 9.6 s, apart from the pause below. No node passed 94% of its cap.

### Two mounts held one flock

Both failed soaks show one pattern. A client closed a file and opened it again within 4 ms, passed the waiters, and read the same counter as the next holder.
[mount.md](mount.md#a-reopened-file-lost-its-lock) has the cause and the fixes. The soaks met it twice in 16,531 grants of the mount, and
the long forms not in 41,198, so `TestReopenedFileKeepsItsLock` is the test that guards it.

A temporary test then opened, locked and closed eight files on three mounts for 40 s, in shared and exclusive modes, with and without blocking.

| Code | Overlaps of `flock`; of OFD locks | False `EDEADLK` | Grants |
|---|---|---|---|
| ac5d8d2 | 20; 27 | 0 | 94,432 |
| a3b77ce | 0; 0 | 3 | 92,375 |
| 45e6519 | 0; 0 | 0 | 147,737 |

The trial fix first seemed to fail. `go test -overlay` does not reach the executable that the test builds; `GOFLAGS` does.

### Two false violations of resumption

- **A pause ended by itself.** In `seventy-nodes`, nobody got the lock of a paused daemon for 119 s. But its client had grants again after 2.4 s, and
  `status` showed it active, so it rightly kept its locks. The harness had sent no SIGCONT. The shell that started the test had exited
  21 s into it, and each `loftlock run` from before then kept the process group from being orphaned. When the last one exits, the kernel sends a group with a stopped member SIGHUP, which `nohup`
  ignored, and SIGCONT. A script with one `run` and one stopped `sleep` reproduces that. That it happened here is an inference: another scenario
  killed a daemon within 0.1 s of the pause's end. Each daemon now has its own process group. Paused clients still share the test's.
- **The test's next fault caught two requests.** `empty-disk-only-voter` removes a member, and then keeps the only voter out of service.
  The two were sent 0.3 s before the voter's death, and counted against the member's failure. Their clients are usually killed before the 30 s are over, but this
  time lived 1 and 2 s longer. The scenario now audits the survivors before it kills the voter. The check is unchanged.

### Can each claim's check fail?

Each promise and claim in docs/guarantees.md has a check with a violating record, or a condition that ends the test. Two parts of
`WatchMembership` had none, and now have one; see below. A watcher that never reports anything is still not noticed, nor is a
run in which no node stays above the shed watermark. All five nodes did in each scenario with `memory-pressure`.

### Are the changed tests as strict?

| Change | Verdict | Evidence |
|---|---|---|
| The simulator compares only tickets of one lost queue | Yes | A dump of every master's queue in seed 711889 shows the passed request only at node 1, which died before disclosing its ticket. The other was first queued at node 4 afterward. A rebuild puts a request without a ticket last. See also the next table |
| The pressure workload's cap is tripled | Stricter | See the next table. Without a mutation, 3,000 seeds leave 2,559 groups unmastered instead of 1,189 |
| Deadlock cycles of any length | Yes | The old and new checks report equally many violations on each of 200,000 random records of pairs and conversions, of which 102,192 have any |
| A membership change is dated by its lowest epoch | **No** | It accepted different epochs for one change, which docs/client.md now rules out: 29,608 of the 188,144 random records that the first check rejected. The check now requires one epoch, and notices a watcher that stops. It rejects every record that either earlier one did |
| `overlapping-faults` draws each link separately | Yes | Each direction is still blocked with probability 1/8. The old mask of 32 bits could not cover twelve nodes. An old seed now draws other faults |
| The supervisor's test compares start times | Yes | A stopped daemon still counts as running, and only another process with the same ID no longer does. That the one failure was a reused ID remains an inference |

| Mutation | Seeds of `TestSeeds` | Failed before 66239c1 | Failed after |
|---|---|---|---|
| Ticket sort | 3,000 | 850 | The same 850 with only the model's change; 851 with the cap's |
| Ticket disclosure rule | 20,000 | 29 | The same 29 |
| Unacknowledged grant delays tickets | 20,000 | 0 | 0. A script's transcript catches it, before and after |
| Memory check of a rebuild | 3,000 | 0 | 10 |
| Memory reservation | 3,000 | 0 | 3 |
| Admission of new locks | 3,000 | 99 | 97 |

Only one of those 29 is a violation of order, so seeds say little about the changed condition. `TestInjectAtEveryStep` does: it reports the
disclosure mutation at the same step before and after, and passes once that condition is removed.

### The violations attributed to clock drift

The attribution in [separate-machines.md](separate-machines.md#clock-drift-gave-false-violations) is sound. The offsets were measured, not fitted
to the histories, and spanned 115 ms where 100 were assumed. The patched reader changes only times and the uncertainty, and checked
equally many records and grants. In both runs the violations began before the failure. This rests on the reports and the patch,
since the histories were not available. The 40 listed violations are all of sequence, so only the second check covers those of exclusion.

### After the last fixes

Further models, which had written none of the code, ran these.

| Form | Commit | Seed | Requests | Result |
|---|---|---|---|---|
| Long | 45e6519 | 498189428 | 4,361,891 | No violation |
| Soak of 25 minutes | 45e6519 | 428214352 | 2,345,307 | No violation. Resident memory grew by 188 to 328 KiB |
| Long | 893c610 | 537615827 | 4,680,946 | No violation |

One of them found the [interrupted down-conversion](mount.md#an-interrupted-down-conversion) by reading. This test could not have:
on the mount it takes only exclusive `flock` locks. Another found both corrections of the harness as strict. It noted that paused
clients still share the test's process group, so their pause can end early unnoticed.
