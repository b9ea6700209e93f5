# The quorum file

## The problem

A restored snapshot and a power loss give a voter the same inputs ([the proof](bug-undetectable-restores.md)). So restores of several voters
forked the cluster, and two of three voters could not start after a power loss. Only an input from outside the machines ends both.

## Options

| Option | Outcome |
|---|---|
| One record for the cluster, written before a change is proposed | Rejected on paper. After a crash it is ahead of every log, which looks like a restore |
| One record, written between the commit and its effects | Rejected on paper. Raft's applied index would run ahead of the state, each new leader would have to repeat the write, and two leaders share a record |
| Go on without the file while it hangs | Rejected. Nothing can record that the file is behind, so it would later vouch for an old disk |
| One record for each voter, as the second half of its disk write | Chosen. It adds no message. A failing file is a failing disk, an old disk is an empty one, and both were handled already |

## What the record must hold

`quorumfile/model_test.go` restores any snapshot and empties the file at any time, over 4 writes and 4 starts: 401,710 states. It finds a
counterexample without each of these:

- The incarnation beside the serial number. A write that never reached the file has the same number as one of a later history.
- The wait for the record before the voter relies on the write.
- A flag for disks that were in doubt, since a new record would otherwise vouch for an old disk after the file was emptied. The first
  version kept that flag in the record, and the model refuted it: a write that follows a verified record inherits its flag.

A daemon leaves the record alone until another node relies on it, or a waiting clone would make its original look stale.
Each write first compares the record, so two machines cannot both keep voting.

Epochs are still skipped after a power loss, which costs 2 to 4 s. Trusting the record there would repeat sequence numbers after a restore
of the machines together with their storage. An only voter gains no trust either: a clone of an idle one has a current disk, and no quorum would stop it.

## Clones

A record that every node renews, with a watchdog, would confirm a reboot. It costs 2,000 synchronous writes a second, and resets every
machine in a storage outage, so it was not built. Instead the hardware confirms a reboot only where it cannot be cloned: on a virtual machine, the agent must succeed.

A clone whose vote the quorum needs, or that starts with the whole cluster, still passes for a reboot: `TestKnownIssues/clone`.
With a quorum file, that includes a clone of a current disk beside a stopped voter, which waited for that voter before.
