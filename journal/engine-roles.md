# Splitting the engine, and bounding every step

## Problem

The engine was one package whose methods all shared one struct, so no role could be built or tested alone. Model-made black-box tests
also found one kind of fault again and again: some step was proportional to a queue, a group or a connection, or
allocated something that nobody had reserved. One step took 12 s, and a node reached 126% of its cap.

## The split changed behavior

The plan was a neutral split first and the fixes afterwards. It was dropped. Nearly every function that crossed a role's
boundary was also one that had to be sliced or to wait for credit, so a neutral split would have been written twice. The
cost is that the split has no commit of its own to compare with. The simulator's scripts, whose transcripts are the
clients' view, were the guard: three had to be rewritten because they name steps of the old recovery.

## Options

| Question | Tried or considered | Chosen, and why |
|---|---|---|
| Bounding buffers | A window for each sort of message, as before; dropping messages under pressure | One credit mechanism with four classes on each link. The old windows missed grants, notifications and probes. A request is padded to the size of its answer, so answers need no credit |
| Measuring work | A count of items in each loop; the clock | The arena counts record accesses. Every loop shares one budget, nested work is included, and the simulator stays deterministic and can assert the bound after each step |
| Value blocks | Drop under pressure, as before, which is a wrong answer; refuse the unlock; reserve only for locks that read the value | The master reserves for every PW or EX, since any such holder may store one. That is 96 bytes for each written resource. A requester reserves only for readers, and else delays the unlock until the copy in flight fits |
| Holder lists | One list sorted by mode, which made a queue quadratic | One list for each held mode. At most three modes are compatible, so each operation takes constant time |
| Deadlock probes | The path in the probe, with a second pass to confirm it. Its size limited the cycle's length | A fixed-size probe with the age of its youngest edge |

## What went wrong on the way

- The simulator found that a closing session's late grant was released as a failed writer's, which invalidated a good
  value block. Such a request now ignores its answer and is withdrawn.
- With idle groups evicted promptly, a new empty group could be evicted before its first request arrived, forever. A new
  group is now kept for 2 s.
- A fast fill was refused while the cluster had room. We first suspected slow shedding. The cause was the requester
  limit: at 80% of the admission watermark it lay below the shed watermark, so a node refused its own clients before it had
  given any group away. It is now 97%; at 94%, 2 of 72 seeds still had a node whose own locks exceeded it.
- Asking for all reclaimable locks at once filled the daemon's buffers, which caused the refusal that it was meant to
  prevent. At most 1,024 requests are now unanswered.
