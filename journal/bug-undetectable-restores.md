# Some restores of the voters' disks forked the cluster or repeated sequence numbers

**Found by** earlier model-made tests, which recorded it as a limit.

**Symptom.** Old disks could revive a removed member or repeat an epoch.

**Cause.** A voter compared its disk only with the other voters' and with files that a restore takes along.

**Fix.** Three more cases are detected:

- Several old disks: the voters wait if a running member has seen a later state.
- A directory that goes back in one boot: each write leaves a record in `/dev/shm`. Without the record, the start skips epochs. That is the fix that had been rejected for its 2 to 4 s, which now only that case pays.
- A second restore of an only voter to a disk of the abandoned history, which a random run found: a node adopts no log from before the term that it has reserved.

**These stay open**, because the nodes that run have the same disks, clocks and messages as in a harmless run, in which they must serve:

| Restore | The harmless run that looks the same |
|---|---|
| Several old disks, and no node that has seen more answers | The voters lost power at the time of the snapshots |
| A block-level snapshot of a stopped voter, and only a lagging voter answers | That voter has been off since the snapshot |
| The image of a one-node cluster, with its configuration | The cluster has never grown |
| A clone of an only voter with its own address, while the original is cut off | The voter has moved |
| The disks and clocks of all nodes that answer | No time has passed |
| Every record of an epoch offset is lost | There was no `--min-epoch` |

Waiting for every node would cover parts of the first two, and let one dead machine stop each restart.

**Cost.** One symbolic link for each data directory stays in `/dev/shm` until the reboot.

**Tests.** `TestRunningMemberExposesSeveralOldDisks`, `TestOldDirectoryWithIntactStampIsNotCurrent`. `TestKnownIssues` has each open case, and the missing `post_fence_command` of a daemon that only the lost disk knew.
