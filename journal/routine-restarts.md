# Stops, restores, key changes and damaged files

## Stopping every node

**Problem.** After SIGTERM on nodes 1 to 5 in order, nodes 1 to 4 did not serve. Each stop had passed the vote on, until
node 5 was the only voter.

| Option | Outcome |
|---|---|
| Pass the vote on, but never shrink the set | Fixes that example. With 96 nodes the votes still end on the last five that stopped |
| Pass it on, and let the configured voters start anyway | Impossible: they cannot tell the others' stop from a partition |
| Pass it on after some minutes | A slow shutdown has the first option's result |
| A stopped voter keeps its vote | Chosen. The cost: stopping a majority of the voters suspends the rest, and a stopped voter uses up one tolerated failure |

A failed voter is still removed without a substitute. Keeping it would add no availability, and each of its restarts would
cost an election.

That was not enough, for two reasons.

**A catch-up needs all of three voters,** because a voter cannot tell whether its disk is old. A mark in the state for a
clean stop was rejected: a backup of a stopped node has it too. [stale-voter-disks.md](stale-voter-disks.md) had rejected the
inode and change time, which miss block-level snapshots. Together with the boot ID they miss only the snapshot of a stopped
node, since that of a running one looks like a power loss. The full catch-up still gets one second first, and any seed that
has seen more blocks the shortcut.

**Members that outlive the quorum cannot leave,** so an agent would power off a cleanly stopped node 5 after the restart.
The last voters now record the members that have given up their lease and hold no lock.

## Restoring every disk

**Problem.** Three restarts made views faster than the wall-clock floor rose. After a restore of all disks, the floor was
below the used epochs, and sequence numbers repeated.

| Option | Outcome |
|---|---|
| Add a margin after a restore | A second restore adds the same margin |
| Refuse copied disks | Misses snapshots, and `recover` had the same fault when run twice |
| Never run ahead of the floor | Every view of a new cluster waits |
| A limit above the floor that no view exceeds, to which unproven disks skip | Chosen. Only the first views after a skip wait |

The period went from 4 s to 2 s, which halves that wait and lasts until 2091. It also puts the floor 8 million above the
epochs of the first release, which kept no limit. A start after a power loss takes up to three views, so up to 6 s longer.

Two mistakes showed in the simulator. The wait first held back every change, so idle members were not recorded in time. And
a daemon that was stopped just after a skip gave up after 3 s, between its two views, and was fenced. It now waits while a
coordinator answers.

## Changing the key

The cluster ID was a hash of the key. An ID in the configuration would have needed an edit on every node, in the stop in
which the old key is deleted. The ID on the disks now has precedence, and nodes compare it in each message. The cost is that a
foreign data directory is refused when it meets the cluster, not when the daemon starts.

In the first version an empty node kept the first ID that it met, which could be that of a left-over directory on a seed. It
now changes its ID until it has stored some state.

## Damaged files

bbolt maps the file and trusts its pages, so a truncated one ends in SIGBUS. A plain file with a rename for each write was
rejected, because it needs free blocks for every commit. The file that is found is now only read, with faults turned into
errors, and is replaced by a new one at the first write. A damaged free list therefore never directs a write.

## A test that passed by its seed

`TestConcurrentJoinsShareViews` began to fail, although joins had not changed. Over seeds 0 to 11, the first release also
missed its 2 s limit four times, and took up to 6.4 s. A seed kept its 16 redirect slots for joiners that had already reached
the coordinator, for a second each. Joiners now always report their arrival, and the twelve seeds take 0.9 to 1.4 s of
simulated time.

## A crash between the database and its stamp

`TestRecoveryCommandRestoresServiceAfterTotalLoss` timed out twice. I left the first failure undiagnosed, which was a mistake. A daemon that was killed
after a write of `membership.db`, but before that of its stamp, took its own file for a restored copy. With the wall clock behind the
epoch, it then refused to serve. A file `membership.db.pending` now announces each write, and a change that it explains counts as a
power loss. The simulator could not find this, since its disk saves the state and the provenance in one step.
