# Design and documentation review

A model that had written none of the code made this review. It read the Go client, most of `membership`, the engine's
recovery files and the process code. It checked the rest only with tools: the import graph, a search for repeated lines
and `deadcode`. It ran the documents' single-machine commands at small sizes, but not those that need systemd, a fence
device or several machines.

## A confirmation could finish the wrong down-conversion

`Downgraded` named only a handle and meant "every downgrade so far". The daemon counted those that it had received, and
both clients those that they had sent. A second down-conversion that crossed the event returned early, and a try-lock on
another node then failed. Exclusion was not affected.

The reproduction ran on three local nodes for 8 s: `ConvertAsync` from EX to PR, a delay of 0 to 400 µs, `Convert` to NL,
and `TryLock` in EX on the master's node.

| Code | Try-locks that failed |
|---|---|
| Before | 78 of 11,125 |
| The event names the applied mode | 0 of 13,480 |

| Option | Outcome |
|---|---|
| The event names the applied mode | Chosen. It adds no state, since a lock's unconfirmed modes only get weaker |
| One event for each downgrade | Not built: it needs a counter in the lock record |
| The client has one confirmation in flight, and asks again for the rest | Not built: it may not ask while a conversion waits |

Two overlapping down-conversions to the same mode still share a confirmation. They differ at most in the value block.

## Placeholders in `post_fence_command`

`init` left `{node}` in the command. Replacing it there, as for fence devices, would have been wrong: the coordinator
uses its own command for a node that has none, and would have replayed its own journal. Each run now replaces the
placeholders with the dead node's values.

## Structure

| Finding | Change |
|---|---|
| Three packages parsed `/proc/PID/stat`, and two scanned for children | Package `procfs`. It avoids `bytes` and `strings`, which would delay the launcher's initialization ([run.md](run.md)) |
| The package table omitted packages, and had imports within a row | It is complete, and a test compares it with `go list` |
| One unused function, and a storage type that only tests used | Removed; moved to the tests |
| `processtree` and the local fence agent both stop a tree of processes | Kept. One stops its own descendants and continues them; the other must prove that unrelated processes have exited |
| The black-box test has its own process code and checker | Kept, since sharing them would share their bugs |

Reading `membership` found no bug. All 29 generated variants of the sample configuration file were accepted.

## Test time

Nine test packages each linked the executable, at 1.8 s on two cores. `go run` caches its executable where `go build`
does not, so each one after the first now takes 0.3 s. Omitting DWARF from the link gained nothing measurable. The
fault tests' parallelism was left alone, because it changes their timing on two cores.

With only that change, `go test ./...` took 6 min 42 s from a cold cache on two cores of a loaded machine, and used
11.5 min of CPU. So the suite is bound by computation, and shorter sleeps would gain little. The membership simulator
then spent much of its time on garbage collection: a GC percentage of 800 took its seeds from 53 to 32 s of CPU (one run each).

## Second review: the survey, the record layer and the fault tests

Another model, which had written none of the code, read all of `engine`, `link` and `locktable`, and the record layer,
handshakes and queues of `transport`.

### An orphan that was listed twice lost its directory entry

A scan of the group index may see a record twice, when a bucket splits behind its cursor. `scanEntries` then listed an
orphan twice. If the group fitted nowhere after its first turn, its list of holders was cleared. Its second turn took that
for a group without holders and deleted the entry, and the next lookup created an empty master.
`TestUnmasteredGroupsSurviveIndexGrowth` got an EX try-lock on a name that another node held in EX. Only an entry whose
holders the running survey has listed is now queued.

No seed had found it. The simulator had too few groups for a scan of the index to take two slices. With slices of one
bucket, 16 cells, one report and one entry, 6,000 seeds passed on the unfixed code, so small slices alone do not find it
either.

### Other interleavings

Reading found no other break of exclusion, sequence, retention or order. It covered views in the middle of a survey,
skipped views, hash collisions, reused cells and member IDs, unmastered groups, migrations that race with deaths, closed
sessions and value blocks. Three of these are now scripts: `view_during_survey.txt`, `drain_during_survey.txt` and
`closed_during_survey.txt`. Of 41 mutations, only "reports before placement" was not caught; `queued_reports.txt` catches it.

| Suspicion | Outcome |
|---|---|
| A view lets a suspended node finish a rebuild and grant | Wrong. It activates the copy, but the waiter accepts a grant only after its repeated request is answered |
| Joins that follow each other faster than a survey ends keep restarting it | True by reading, not measured. The dead node's groups wait until the joins pause |

### The record layer

Nonces, the key limit, KeyUpdate with its fragments and requests, padding, length limits, alerts and the bytes that are
buffered at the end of the handshake agree with RFC 8446, sections 4.6.3 and 5, as the model knows them. A connection that
ends between records without `close_notify` reads as `io.EOF`, as in `crypto/tls`. The key log stays in memory.

### A waiter was granted while a stopped client held the lock

`TestPausedClientKeepsItsLock` failed once, without a view change or a warning. The cause is unknown. Reading found no
descriptor that is closed twice in the daemon, the event loop, the transport or the local cluster, no path that closes a
silent client's session, and no way for the local fence agent to signal a reused PID. Killing the holder gives the same
failure, and the test did not record whether it still existed. It does now, with the signal or the exit status.

### Fault tests

No fault test has become weaker for the faults that it drew before. The membership simulator's restored disk faults are
drawn, as a temporary counter showed:

| Old or empty disk of | `TestRandomFaults`, 174 seeds | `TestRandomFaultsFromOneVoter`, 150 seeds |
|---|---|---|
| The only voter, old | 194 | 435 |
| The only voter, empty | 115 | 438 |
| A node taking over from it | 2 | 0 |
| A voter, while another has stored nothing | 147 | 235 |
| A node, from its time as the only voter | 183 | 432 |
| Seeds that ended with `recover` | 21 | 29 |

## Third review: large clusters, the policy and the public kinds

A third model, which had written none of the code, read these, and found no break of a promise:

| Read | Checked for |
|---|---|
| `membership`: pacing, announcements, redirects, the search, connections, witnesses and the disk check | A lease or a removal that relies on a delayed update; quorum arithmetic; unbounded extensions, queues and retries |
| `placement`, and the engine's affinity, cohort, quota, shedding and sweep | Freed cells, wrapping ticks, budgets that never run out, and index growth during a pass |
| The engine's flow control, output, reports and gathering | A window that never reopens, unflushed reports, and a survey that replaces a running one |
| Every Go file that uses `Kind`, `FileModes` or `FileLocks` | An array that is indexed by one numbering and read with the other. There is none |
| `lockrun`'s process groups | See below |

### The simulators with small thresholds

The random faults of `membership` use at most 8 nodes, so they never reach the rules that start at 64. These runs lowered
the constants with `go test -overlay`. They are not part of the suite.

| Simulator | Changed | Result |
|---|---|---|
| Membership | Pacing from 3 nodes and at full scale at 12; 2 admissions, 4 announcements and 1 redirect at a time; mass lateness from 2 members | 2,423 seeds passed |
| Engine | A cohort lead and a move cost of 2; a usage record at the first request; a cooldown of one tick; a quota of 40; gathering one report at a time, with a queue of 100 bytes | 4,000 seeds passed |
| Engine | The same, and a balance slack of 256 bytes | Seeds 777 and 1177 of 1,500 kept empty groups for 10 minutes |
| Engine | The same, with the standard policy in place of the undamped baseline | 6,000 seeds passed |

In the traced failure two nodes passed one empty group back and forth. Each move restarts the time for which an empty
group is kept, and the undamped baseline accepts any move for balance. The standard policy takes a group only from a fuller node.

### A job that is orphaned while its command runs

`run` looks at its process group once, when the command starts ([run.md](run.md)). If the job's shell exits later, the
supervisor is the group's last parent in the session, and the command's exit orphans the group. A stopped `sleep` in that
job ended with SIGHUP; it survived under flock(1), and in a group that was orphaned from the start. Locks are not
affected. It is a documented limit: the supervisor is not told of the shell's exit, and by then leads a group, so `setsid` fails.

### Structure

| Finding | Change |
|---|---|
| `sweep.go` also ranked groups for the status report; `overload.go` also held the Raft timeouts | `hotgroups.go` and `timeouts.go` |
| Seven calls repeated the bound on a scaled interval | `scaleBoundedInterval` |
| A search for repeated lines in the new non-test code matched only the heads of files, by shape | None |
| `deadcode -test` lists `embedded.Node.Done` and an example | Kept: it is public, though no test calls it |
| Only tests call `Cluster.GetKernelMemory` and `Cluster.StopNode` | Kept, since the local cluster is also the tests' fixture |
| A coordinator never frees the small `link` record of an address | Kept then, and bounded later ([membership-scale.md](membership-scale.md)) |

## Fourth review: postponed lookups, the index scan and the link reserve

A fourth model, which had written none of the code, read the postponed lookups, the encoding of entries, the scan of the
whole group index, the link reserve and its join check, the end of client sessions, and membership's poller and rules for broken links.
It found no group that a survey can miss, no lookup that stays unanswered and no entry that decodes wrongly.
35,000 new seeds of the engine's simulator passed, and 1,200 of membership's, half of them with the large-cluster rules from 4 nodes on.

| Reproduced | Outcome |
|---|---|
| A drain to a nearly full node lost a value block, because the target reserved an announcement that did not fit | Fixed ([memory-layout.md](memory-layout.md#long-names-broke-the-cap)) |
| A source that aborted 60 operator moves of long, shared names reached 192% of its cap | Fixed there too |
| A stopping daemon released the lock of a descendant that had inherited the socket from a killed `run` | Fixed. That a restart proof does not wait for such a process is a documented limit |
| A waiting node with too small a cap joined early in a restart of the cluster, and kept 5 of 8 others out (1 of 8 seeds) | Kept and documented: their status names it. Restarts at exactly the least cap pass |
| A local cluster waited for a node whose own cap was too small | The cap is refused |
| A late join reply left a wait reason in a member's status | It is ignored |

### The link reserve weakened the random seeds

The edits to fault tests kept their strictness, and all 43 mutations were caught. One test lost strength without an edit.
The simulator's pressure workload had a cap of 256 KiB, of which the larger reserve took up to half, so that an overrun of
the record limit seldom reached the cap. `TestMutations` did not show it, because a script catches that mutation first.

| `TestSeeds` without the memory check of a rebuild | Failed seeds |
|---|---|
| 8 KiB for each link, cap of 256 KiB | 11 of 2,000 |
| 24 KiB, cap of 256 KiB | 1 of 6,000 |
| 24 KiB, cap of 768 KiB | 14 of 4,000 |

The workload now has the last row's cap.

## Fifth review: the engine's roles, delegation, seals and ranges

A fifth model, which had written none of the code, read the three roles, `locktable`, `network`, `recovery`, `deadlock` and
`query`. It read little of `rebalance` and `placement`, and none of `arena` and `link`. It found no break of exclusion, no
holder that a rebuild from the user sets misses, and no link that pacing or credits block for good. Each fault in this table had
a failing test before its fix. The random seeds had found none of them: most need sizes that a seed never reaches.

| Fault | Measured | Fix |
|---|---|---|
| A purge freed a dead node's seal lock before its delegation lock. The parent's round then gave its old number to a child's name | The sequence number went down | The round's number ends with the seal or the last live delegate |
| A delegated lock did not keep the value block | The value was lost | A resource with a value is not delegated |
| Delegated locks bypassed the group limit | Ten delegates at 12% of their caps filled the master, or left the group unmastered after its death | Each member has a share of the limit |
| A canceled request stayed parked | One client behind a stalled delegate took 15 of 16 MiB | It is freed at once, and parking obeys the admission watermark |
| Delegates registered so many files that the seal's filter kept a large part of all names | 6 million accesses in one step | The members share a limit of unregistered locks |
| The deadlock search among ranges was cubic | 1.2 s in one step | Its comparisons are bounded |
| Each unrelated range operation restarted the pass over the waiters | A free range was not granted in 2,000 steps | A running pass ends first |
| A slot that a dump or five writes had recalled was never delegated again | 0 of 1,000 grants were local | Its requests count as misses |

Four more were found by reading and fixed: a redirected request kept the flag of a value block that it had lost, a dump of an
unmastered group showed no holder and no error, a refused seal failed a later request, and a failed try-lock examined only the
first 256 ranges.

A second reading, of the fixes, reproduced two more faults, which have since been fixed. While unrelated range operations
continue on a resource with 2,100 ranges, a new waiter gets no ticket. With 4,000 ranges, one deadlock search takes 66 million accesses.

### Structure

| Finding | Change |
|---|---|
| The roles have their own packages without an import cycle, each message has its own type, and invariants are asserted where state enters | None |
| No source file has over 600 lines. Three functions outside tests have over 60 lines or 45 statements, each by less than a tenth | Kept: they declare flags or open resources in sequence |
| Among the 30 longest repetitions, only the public status and dump types repeat more than a list or a signature. They mirror those of `wire` | Kept, so that `go doc` shows their fields |
| Long lines and field assignments in conditions, in the engine, the simulators, `history`, `provision` and `membership/store` | Wrapped and split. About 400 lines over 120 columns outside tests, most in `membership`, `bench` and `cmd/loftlock`, were wrapped later |
| The Python client's seven core modules import each other | The cycle, which only annotations caused, was removed later |
| The cursor and the flags of a queue mean one thing for whole resources and another for ranges. Most faults above are in ranges or delegation | Kept. An interval tree would bound each range operation, which now reads all ranges of its resource |

## Sixth review: the structure and vocabulary of the changes since a0055ae

A sixth model, which had written none of the code, checked these 36,000 lines mostly with tools: the import graph, a search for
repeated lines, `deadcode -test`, and a list of the words that are new in the source. It did not review the protocols.

| Finding | Change |
|---|---|
| `deadcode` lists only examples. Of 102 repetitions, all but the public status types are imports or alike only in shape | None |
| `lockfs/attributes.go` also had the extended attributes, and `daemon/mount.go` the metrics | `xattr.go` and `mount_metrics.go` |
| Everyday words: `absentee`, `company`, `canAffordOptionalChange`, `judgeSuspects`, `relieveOverload`, `observeFacts`, "crowded" | `absentNode`, `secondFault`, `canCommitOptionalChange`, `evaluateSuspects`, `shedOverload`, `observePredicates`, "congested" |
| Five Python modules import each other, only for annotations. `_connection.py`, at 565 lines, is the only source file over 440 | Kept. The reader thread and the resumption share the connection's state, so a split is no small change |
| "Witness" names a seed that stores admissions, the member that keeps a filter of groups, and a node that is asked about a mount's source. "Restart" and "claim" also have a second meaning in `lockfs` | Kept: each meaning stays in its own packages |
