# Sequence numbers

## Problem

Each grant needs a number that only rises for its resource, also after the resource was freed, after a migration, after
the master's death and after a full restart. A counter for each resource costs 8 bytes of 88, disappears with the
resource, and cannot be recovered from surviving holders, because the highest number may belong to a released lock.

## Options

| Option | Verdict |
|---|---|
| Counter for each resource, with a floor for each master | Needs the field and still needs a rule for a death. |
| Generation and a counter for each group | The directory would have to hear the counter when the group is removed. |
| One Lamport clock for each node, with the epoch in the high bits | No state for each resource. Chosen. |

## The split of the 63 bits

A restart without the voters' state needs an epoch floor from the wall clock. Seconds would take 32 bits and leave 31,
which a saturated cluster uses up in minutes. Minutes would let a burst of joins run hours ahead of the floor. Units of
4 s take 30 bits for 136 years and leave 33: 8.6 billion grants. A node asks for a new epoch at half of that, and stops
serving at 15/16. A new epoch that changes nothing else costs no message between engines.

Because a frame from a later epoch waits for its view, a node's clock never has an epoch that it has not applied. The
same clock therefore gives generations, and the epoch inside a generation tells a master whether the directory that
issued it still owns the shard. That replaced the shard epoch that directory messages were to carry.

A down-conversion keeps its number. It is not a grant, and a new number would make it wait for the master.
