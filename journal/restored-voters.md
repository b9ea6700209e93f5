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

What remains needs a wall clock that is behind the epoch, and a restore that looks like a power loss: a machine's snapshot, or a file of the
same run that is overwritten in place before a reboot. Refusing to serve after every such power loss would stop clusters with a dead
clock battery. An offset that ties a `recover --min-epoch` to the clock was rejected too: a later `recover` from an empty disk would not know it.
