# Some restores of the voters' disks forked the cluster or repeated sequence numbers

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** Old disks could revive a removed member or repeat an epoch.

**Cause.** A voter compared its disk only with the other voters' and with files that a restore takes along.

**Fix.** These cases are detected:

- Several old disks: the voters wait if a running member has seen a later state.
- A directory that goes back in one boot: each write leaves a record in `/dev/shm`. Without the record, the start skips epochs. That is the fix that had been rejected for its 2 to 4 s, which now only that case pays.
- A second restore of an only voter to a disk of the abandoned history, which a random run found: a node adopts no log from before the term that it has reserved.

Four further cases were first listed here as undetectable, wrongly: [copied disks](bug-copied-disks-revive-member.md), [a snapshot whose later start a voter has seen](bug-snapshot-of-stopped-voter.md), [a clone of an isolated only voter](bug-clone-passes-for-reboot.md) and [the missing post-fence command](bug-lost-post-fence-command.md).

**These stay open.** In each row, the nodes that run have the same disks, clocks and messages in both executions. So any rule that waits or refuses in the first breaks a promise in the second.

| The harmful execution | The harmless one | What refusing both would break |
|---|---|---|
| Node 4 is cut off. Block-level snapshots of all voters are taken. They remove node 4 and grant its lock. All are restored, and the link returns | Node 4 is cut off, the voters lose power at the time of the snapshots, and all returns | An outage of the voters revokes no lock |
| Voters 2 and 1 are stopped, and a block-level snapshot of 1 is taken. Voter 1 starts and commits with 3. Both lose power, 1 is restored, and 1 and 2 start | The same, but voter 1 stays off after the snapshot | A majority serves after stops in any order |
| The image of a one-node cluster, whose seeds name no other node, starts after the cluster has grown | The cluster has never grown | A one-node cluster starts after a power loss |
| The disks and clocks of all nodes go back to time T | All nodes lost power at T, and started at once | A cluster starts after a power loss. No function of equal inputs exceeds its own earlier result |
| `recover` runs without `--min-epoch` on an empty disk, and every record of an earlier offset is lost | There was no offset | `recover` works. Any epoch that it chooses can be the earlier `--min-epoch` |

Each harmful execution needs an operator's restore, and each harmless one only an ordinary fault. Linux gives a process no sign of a block-level rollback.

**Cost.** One symbolic link for each data directory stays in `/dev/shm` until the reboot.

**Tests.** `TestRunningMemberExposesSeveralOldDisks`, `TestOldDirectoryWithIntactStampIsNotCurrent`. `TestKnownIssues` has each open case.
