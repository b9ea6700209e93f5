# Directory, links and idempotence

## Problem

A requester must get exactly one outcome for each operation while groups migrate, connections break and nodes die. The
first plan gave every operation an (incarnation, lock ID, operation number), never reused lock IDs, and had
masters drop requests below a low-water mark. Laying out the records showed what that costs: a 64-bit ID and an
operation number on both sides, plus an index from ID to record at the requester. That is about 20 of the 64 bytes
that the memory target allows for a further lock. It also leaves phantom locks, which exist until a release answers them.

## Options

1. **Unreliable messages, idempotent operations** (the first plan). Every handler must expect any message twice
   and in any order, and a broken connection needs a resend of every unanswered operation.
2. **Reliable links, and duplicates only across generations.** A small layer retransmits by stream offset. A message is
   then lost only if a node dies, and reordered only across different masters.

I took 2. The remaining argument is short enough to check by reading:

- A requester accepts lock messages only under the exact generation that it follows, and a generation is served by one
  node for one unbroken time. Within it, the two have an ordered, exactly-once stream.
- On adopting a generation the requester resends the *state* of each unsettled lock, not its history.
- A lock has one message in flight; only a withdrawal or release overtakes it. A cell is reused only after the release
  is confirmed. So the cell index is the lock ID, and no operation number exists.

These were paper designs; I did not build option 1, so there are no timings for it.

## Wrong turns, found on paper

- I first kept an 8-bit operation number. Convert, cancel, convert, cancel on an unlocated group wraps it. Stop-and-wait
  for each lock removed the number altogether.
- I first let an aborted migration resume under the old generation. Then a dropped request is followed by a served one,
  out of order. An abort now takes a new generation, by a commit of the source to itself. That also made the abort and
  the target's commit one compare-and-swap, so a stalled target costs 0.5 s and no rebuild.
- A requester record that is dropped and created again has forgotten its generation. A delayed announcement and grant
  of an old master could then hit a reused cell. Hence the verified flag: a new record adopts a master only from the
  answer to its own lookup.
- Carrying the request inside the lookup saves one leg of four. But if a repeated lookup carries it too, the master
  can fail the first copy and grant the second, which nobody owns. Only a record's first lookup carries a request, and
  the master applies it only in the epoch in which it was sent.

## Names on the wire

A 130-byte name in each message would be most of the traffic, and would need a hash and a comparison at the master. A
master's cell index as a handle needs validation against reuse. (hash, generation) needs neither: it is found through
the group index that exists anyway, and is exact. A release is 19 bytes.

## Discovery after a death

This was the first design. [survey.md](survey.md) says why it was replaced.

The directory must find every holder of an orphaned group without trusting cached locations. Broadcasting the names
of 1 million ungroupable orphans to 95 nodes is 12 GB. Broadcasting 32-bit hashes is 380 MB, but a hash can match
another group, so a report must be harmless. The first plan superseded generations in the report. I moved that to
the collection, which names the group exactly. No live node needs to discard its copy in this case either: any other
copy is frozen, and the orphan's new generation fails its commit.

The directory pulls the reports (a survey) rather than each node pushing them after each view. It costs one more leg.
In return a node keeps no record of what it has reported, skipped views need no care, and a view that moves no shard
and removes nobody causes no message.
