# Voters that restart on stale disks

**Problem.** Raft assumes that a disk never forgets. A machine restored from a snapshot, or with a new disk, forgets
votes and acknowledgements, and cannot tell. A lost view could release the locks of a node that was never fenced.

## Options

| Option | Outcome |
|---|---|
| Rejoin under a new Raft ID if there is a leader, otherwise adopt the best log | Two paths, and the first adds no availability: a leader without this voter has a quorum of the others, which is all that adoption needs |
| Adopt the highest term and best log of a majority of the others | Enough for three voters, where that is everyone. **Unsafe for five** |
| The same, with vectors of incarnations on every message | Not built: more stored state, and a check on every message |
| The same, after making those voters raise their term | Chosen. It costs one election for each restart of a voter that has not been replaced yet |

With five voters, V acknowledges an entry to leader L, forgets it, and catches up from the three others, none of which
has it. L then gets one more acknowledgement and commits an entry that two disks hold. A forgotten vote gives two leaders
in one term in the same way.

Raising the term ends whatever still counts V's old messages, if the new term is above every term in which V acted. Raft's
pre-vote gives no such bound, because granting one changes no state. So a voter here stores term T−1 before it grants a
pre-vote for T. Then V acted in no term above M+1, where M is the highest term reported, and M+2 is enough.

A newly appointed voter gets a new Raft ID that is tied to its incarnation, and needs no catch-up. A change of voters is
followed by one more committed change, and until then a catch-up needs answers under the previous list too: the removed
voter may not know that it was removed.

## What the simulation found

The guess was that the races above would be the hard part. The failures came from changes of voters instead.

| Seeds | Failure | Fix |
|---|---|---|
| 120, 283 | Failures shrank the group through one voter, whose old disk later forked the history | A failure never leaves fewer than two |
| 48 | An empty disk adopted a former voter's log, which named it as the only voter | An only voter needs its own log |
| 1541 | An empty disk and an old one revived a group that had been replaced long before | Each node stores the version at which it was no voter, and retired voters delete their logs |
| 4475 | A retired voter deleted its log before the voters had stored that they no longer need it | It waits for one more change |
| 53 | A draining voter was removed before its replacement had stored anything | Planned changes wait until every voter has answered |
| 763, 1052 | An empty disk never learned that it was a voter while there was no leader | Any Raft message starts the catch-up |
| 885 | A catch-up kept asking the voters of an obsolete log | It also asks whoever has queried it |
| 79, 169, 228 | A replacement for a draining voter stayed after that voter restarted | Surplus voters are removed |

Three faults were at first taken out of the simulator after seeds failed on them, which was a mistake: an old disk from a
node's time as the only voter (a fork); the loss of the disk that is about to become the only voter's (198, 206, 234);
and a stale disk while a new voter has stored nothing (2362). All three are drawn again.

## The only voter

An only voter that starts sees its disk, its configuration and whoever answers. If it may start with no answer, then an
old disk behind a partition does too, and grants locks beside the cluster that has moved on. So it must wait for somebody,
and the disk cannot say for whom, because it may precede every join.

| Option | Outcome |
|---|---|
| Ask the seeds for 0.5 s, then trust the disk | The first design. It forks whenever the seeds are slow or cut off |
| Wait one `failure_timeout` | Covers `lease` members of a voter that stayed alone. Not agents, and not a group that has grown |
| Never fewer than two voters | Simple, but a cluster of two would stop at the death of either node |
| An operator confirms every start | A restart of all nodes must need none |
| Compare the file's inode and change time | Misses every block-level snapshot |
| The other seeds witness admissions, and are read back at each start | Chosen. Removals need no witness, so one node of two still survives the other |

Changes that admit nobody can still be lost undetected, if only the voter's dead incarnation saw them. The worst is the
removal of a `lease` member that still runs: it would resume with locks that had been granted again. Such a member has no
lease, so the voter removes every `lease` member that answers without one. It also skips the epochs and terms that it may
have used, and has the witnesses store the new ones first, or a second restore of the same disk would reuse them.

What remains cannot be fixed by a protocol:

- If the only copy of a committed change is gone and somebody has seen it, or a catch-up lacks the disks to meet every
  quorum, going on could revive a removed member. The cluster stops. The simulator accepts that only while such a disk is
  outstanding, requires a status that names `recover`, runs it, and requires service at higher epochs.
- A cluster of one node computes its epoch from the disk and the wall clock. Two starts from one disk within one 4 s period
  are identical. Making every start wait for a new period was rejected: it costs up to 4 s for each view. The simulator
  advances the wall clock past the lost epochs when it restores that disk.

## Safeguards removed one at a time

| Removed | Caught by, of 300 seeds and the regression seeds |
|---|---|
| Waiting for other voters | The random faults, as a panic |
| Raising the term | The random faults, as a panic; `TestForgottenAcknowledgementCommitsNothing` |
| Storing T−1 before a pre-vote | 1 seed |
| Answers under the previous list | No seed; `TestCatchUpAsksTheVoterThatWasJustRemoved` was written for it |
| An only voter needs its own log | No seed, once retired logs were deleted; `TestEmptyDiskDoesNotReplaceTheOnlyVoter` was written for it |

With the three faults drawn again, the regression seeds no longer replay their first schedules, and no default seed caught
the removal of the pre-vote rule, the minimum of two voters or the stored retirement. Each now has a scripted test. With three
nodes, the check of an only voter's disk hides its need for its own log, so `TestEmptyDiskDoesNotReplaceTheOnlyVoter` also
runs with two.

For the only voter, with 300 seeds of `TestRandomFaultsFromOneVoter`:

| Removed | Caught by |
|---|---|
| Answers from the seeds | 68 seeds; `TestOldDiskOfOnlyVoterDoesNotForkGrownGroup` |
| Stopping at a later position | 29 seeds; `TestOldDiskOfOnlyVoterCannotForgetAMember` |
| Removing members whose lease has expired | No seed; `TestLostRemovalIsRepeated` |
| Hiding an admission until it is witnessed | No seed; `TestUnwitnessedAdmissionIsNotDisclosed` |
| Answers from every member | No seed; `TestOnlyVoterWaitsForEveryMember` |
| The epoch margin; rejecting late messages | No seed; `TestOnlyVoterSkipsLostEpochsAndLateChanges` |

The seeds rarely lose a change that nobody else has seen, so the last five needed scripted schedules.

## An only voter that served alone

Two of about 3,750 random runs broke the invariant that a restore forgets no incarnation that has had a view. An only voter with a
current stamp had admitted itself while its witness was down, and was later restored. No other disk had heard of that incarnation.

| Option | Result |
|---|---|
| Never serve without a witness | Node 1 of two could not start alone, although it is a majority of the voters |
| Demand `recover` after every copy of the only voter's directory | Misses a restore that looks like a power loss |
| Require that the machine's lock holders are stopped before such a restore | The first choice, and wrong: with real daemons, a restore beside a running holder gave a second EX grant, with one node and with two |
| **Mirror the client registry beside the socket, and wait for the clients of an incarnation that the log lacks** | A restore leaves the mirror alone, and a reboot ends the clients. It also covers a cluster of one node, which has no witness |

The fault injector stopped the clients before every restore, so the checker's first exemption could never fail.
`TestRandomFaultsWithSurvivingClients` now leaves them running, and ends them only when a status asks for that.

The original invariant, that no incarnation with a view is forgotten, cannot hold while a voter serves alone: after a reboot and a
restore, nothing records that incarnation. It still applies to all others. That one may be forgotten only in the state that a fence would leave.
A new invariant, also for one node, forbids a view while an earlier incarnation of the node is neither released nor in that state.
Without the wait, one of the 75 random seeds, all four scripted cases and both cases of `TestRestoredOnlyVoterWaitsForUnwitnessedHolder` fail.
The forgotten incarnation gets no `post_fence_command`.

Seed 169 of the new test exposed a fault of the checker. A second restore brought back entries that the first had lost, and their replay
counted as a repeated epoch, although no view was published. The checker now accepts a state that is in the restored log and equals a
lost one. Published views are checked as before. Seeds 1 to 1,000 pass.
