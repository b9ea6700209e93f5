# Serving a silent node's groups before its fence

## Problem

One silent node of 96 delayed 5 to 7% of all other requests until its fence, although under a tenth of those conflicted with one of its locks. With a
failing fence, names that nobody had used waited without bound. A node is a holder, a master and a directory, and only the holder needs a fence.

## What carries the design

A rebuild is already safe against a master that is alive. Each user ignores the old generation from the moment it sends its records, and the directory
lists every node that can follow a generation. So taking a group from a node that does not use it needs no timing and no new protocol. Everything else
here is about what the silent node alone knows.

| Only the node knows | Mechanism | Cost in a healthy cluster |
|---|---|---|
| Its own clients' locks in a group that it masters | A claim at the directory | A round trip for its first two writes in a group that others read |
| Its sequence numbers for shared grants | The service lease | A comparison |
| Value blocks | A flag at the directory, which rules a takeover out | A round trip for a group's first value request, unless that is its first use |
| The groups that it masters in its own shards | A certificate at the witness | A round trip for one in N first uses, which had none |

## Choices

**A partial copy in place of placeholder locks.** The first plan gave the absent master EX and PR placeholders in the lock table. Every rule of the table
would have had to know them, and its waiters would later have to be sorted among those of others. A rebuild that is served before its last user has answered
needs neither: its queues stand still, and it ends by the ordinary path. It grants only what no answer can change.

**A filter for each shard in place of a record for each group.** The witness gets 256 bits a shard. One message type serves for the first copy, an addition and a
cleanup, and the witness keeps no state that could overflow. A false positive makes a request wait as before. With 5 such groups in a shard that is 2% of the shard's new names.

**No acknowledgement message from the witness.** The link's own acknowledgement suffices. A witness that has handed over is in a later epoch, its frame waits until
the directory has that view, and by then the directory has lost the shard.

**The handover completes in the demotion's own view or not at all.** That removed every case of skipped views and second failures from the argument. The shards then wait as before.

**A promotion assigns the shards anew.** Merging the returning node's reports into a shard that is in service was the alternative. It races with every lookup.

**Old copies are discarded only if their directory was not heard after the promotion.** The first draft discarded every older copy whose shard moved. Once most nodes had
stalled at some time, each demotion would have discarded, and then blocked, nearly all groups of the demoted node's shards. A link is ordered, so one frame from the
promotion's epoch proves that all news of takeovers has arrived.

**Suspicion costs no packet.** Probing each link that has unacknowledged output would have added about 8% of packets at 500 nodes, by estimate, since lookups are acknowledged lazily.
Only messages that are answered at once count.

**Routing a migration's Accept through the directory** was built first, so that no group freezes behind a silent directory. It adds a packet to every move. The source now
probes the directory only if it has not heard from it for 50 ms.

**A frozen copy with value blocks outlasts its directory.** I first left that out as a window of milliseconds. The independent check lost a value block twice in nine minutes: a node that wakes starts
the moves that were queued for it, and is promoted at that moment. The source now reports its copy once the target has said that it discarded its own.

**Narrowing has a budget.** At first any remote request counted towards it, and each busy group was narrowed once a second and widened again by its master's next two writes. That
cost about 15% of the saturated throughput. Only reads count now, and a node scans at most 64 groups a second.

## The last lost value blocks

The independent check still lost a value block in a pause. The simulator's model excused that whenever groups moved, and 1,000 seeds read only about 100 valid values.
`TestSeedsWithValues` keeps NL locks and ends no daemon, and the model now excuses only a daemon's end. It failed 12 of 1,000 seeds before these changes, and none of 3,000 after.
With fewer stalls, so that more requests finish, it passed 10,000.

| Gap | Fix |
|---|---|
| The reports started before the target's answer | The report waits. Every discarded incoming copy now answers, from one function |
| The source's own commit was on its way | A commit and its result name the shard's epoch, so the source can ignore the old directory |
| The source's commit failed, and the target then discarded the winning copy | The source repeats its commit until the target has answered |
| A writer stored a value without having asked for one | Its release waits for one lookup, which tells the directory and the master |

For the last, I first wanted a rebuild to take the value of an unconfirmed release. A requester cannot know whether an earlier master has applied that release, so after a death it could
restore an old value as valid. A release that has not been sent has no such doubt. The cost is three messages before such a writer's first release in a generation.

## What the simulator found

- A try-lock on a superseded copy failed for a lock whose release the new master had already confirmed. A claim makes grants safe, but not refusals. Without a service lease,
  any own request now claims everything first, also one for a byte range. Only the new check of failed try-locks could see this.
- A master's own request for a seal waited for its claim, while the redirected request behind it went round without pause.
- One seed in 40,000 delayed a `Create` until its group had been taken over and had migrated back to that node. The `Create` then replaced the later copy.
- The engine's own tests ran without witnesses. With them, a burst of first uses never ended: each eight additions to a filter started a scan, and two scans dropped the groups that were waiting for the witness.
- Marking silent nodes as full got requests refused when no other node was left. They are now only avoided.

## What a review found

A model that had not written the code read it against the promises, and wrote a script for each finding. Thousands of seeds had passed with all twelve.

- **One broke promise 2.** A master's own read outside its claim could wait in the queue, and a superseded copy granted it later, with a number above the new master's.
  A read that may wait now needs the claim.
- **One broke promise 6.** A migration to a silent node probed it in every housekeeping, 113 bytes a second without credit.
- **One lost a value block** that a new directory had rebuilt, and so did not know of.
- **Seven were requests that waited for the fence without need.** The seeded runs end with every silent node fenced or promoted, so they cannot see a missing wake-up before that.
  The scripts can, because a transcript shows when each answer came.
- **Two were in combining**; see [combining.md](combining.md).

The seeded tests also ran without demotion allowed, which no daemon does, so the claims and the witness had less coverage than it seemed. All of them allow it now.

## Checks

`TestExploreTakeover` searches all orders of three real engines, with a wrong demotion at any point, for seven roles of the demoted node. It covers the claim for each slot.
`TestSeedsWithDemotion` adds repeated and concurrent demotions, partly connected nodes, deaths and tight caps. Its safeguards have mutations.

## Left

- A writer that got its ticket before the holder became a suspect still blocks later readers until the fence.
- Shards still complete together, and nodes do not index their groups by shard. The handover now precedes the fence, and does not compete with the bulk rebuild.
