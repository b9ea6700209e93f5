# Restores that looped or lowered sequence numbers

## A fence that stops its own quorum

A restored only voter had no proof that its predecessor's clients were gone, so it ran the agent against its own machine. The result
was lost with the power, and the registry had dropped the copy's incarnations, so a reboot proved nothing. The simulator counts 27
power cycles in five minutes.

| Option | Outcome |
|---|---|
| Take the incarnations and clients from the mirror beside the socket | Built. A restore in the same boot needs no fence. It also fixed a double grant: the local agent read the restored registry, and missed a later holder |
| Keep a copy's incarnations as unproven until a reboot | Built |
| Neither helps a directory from another machine. Replicate each member's boot ID | Rejected: cloned machine IDs and rescheduled containers would give false proofs |
| Never run an agent that stops the quorum | Rejected: an agent that ends only the old processes would then need an operator |
| Commit the successor's incarnation first, and do not repeat the agent once that one has ended | Built |

With three voters, one machine still lost power three times. A coordinator counted a voter that it had just fenced toward the quorum,
and fenced itself where it could have handed over. With both fixed, no machine of one, three or five loses it more than twice.

## Copies that looked like the original

`TestEveryCopyIsDetected` combines five ways to stop with five ways to restore. a0055ae fails 19 of its 30 cases. A change time within
10 s of an announced write counted as that write, and nothing was compared after a power loss or without a stamp.

The database now records its own inode and birth time, which needs no further `fsync`. During a write, the stamp has the inode and
change time of a marker file, so no time window remains. A directory that was renamed back lowered sequence numbers even with a
correct clock. The mirror now exposes it.

## Snapshots with a clock behind the epoch

A snapshot looks like a power loss. With an unusable clock the voters skipped 256 epochs, so a second restore of one snapshot repeated the
epochs of the first. Waiting for the clock and an offset had both been rejected, for their cost in availability. That traded a right answer for time.

| Case | Information | Rule |
|---|---|---|
| The clock is behind the stored epoch | The disk | Wait for the clock, after a reboot too. A dead clock battery costs the time until the clock is set |
| `recover --min-epoch` has put the epoch ahead for years | The recovery | It stores an offset that makes the clock usable. Every node keeps it, or a second `recover` on a node that does not vote would miss a skip |
| The clock is restored with the disks | Nodes that were not restored | The voters ask 16 of them for their epochs. Before, such a node raised the epoch only when it joined |
| A directory is renamed back with its socket | Its change time, which then differs from its modification time | It counts as after a power loss. So does a renamed ancestor or a replaced symbolic link |

A rename does not count as a copy, because a `chmod` of the directory beside a new file in its parent looks the same, and a copy loses its clients' locks.

No information exists anywhere in these cases, so sequence numbers can repeat:

- The disk and the clock of every node that has seen the later epochs are restored together. The machines are then in a state that they have been in before.
- Every disk that knows an offset is lost, or is restored to before its `recover`. Only the operator can supply `--min-epoch` again.

In these it exists but is out of reach:

- The voters' clocks are restored, and the nodes that know better are off or not among the 16. Waiting for every member would let one dead machine stop each restart.
- In one boot, the mirror and the data directory go back by a mount, or by a rename after which a file is created in the renamed directory, and no other
  node answers. Only the displaced directory has the later state, and nothing names its path. Skipping epochs at every start would cover it, but adds 2 to 4 s to each restart of an only voter.
