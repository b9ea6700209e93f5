# Record layout

## Problem

The memory target allows 64 bytes for a further lock, requester and master together, with indexes. Memory must not be stranded when
short and long names alternate, and no index may pause to rehash.

## Options

| Option | Verdict |
|---|---|
| Slabs of several sizes, compacted incrementally (the first plan) | Moving a record means fixing every index into it, including handles held by clients and peers. Rejected on paper. |
| One size of 32 bytes | Two records are already 64 bytes, before any index. |
| One size of 24 bytes | The requester's lock has no room for its sequence number and age, which `locks` shows. |
| One size of 28 bytes, long data as chains | 56 bytes and one 4-byte bucket. Chosen. |

The price: 3 of 8 cells cross a cache line, and a 130-byte name takes six cells (168 bytes) in a chain.

What made the records fit:

- The session and the group of a lock are in a shared *binding*, one for each session and group.
- Waiters, queues, value blocks and owners are *attachments*, found by hash from their parent. An uncontended lock has
  no field for them.
- The master keeps no sequence number. A repeated request gets a fresh one, which is as valid.
- Holders are sorted into strong, CR and NL. Compatible holders have at most one mode above CR, so the list's head
  gives the strongest mode and no counts by mode are needed.
- Only CR can be compatible with both a blocked waiter and its blocker. So a release examines the head of the queue
  and nothing else, unless an EX has left. A million waiters cost nothing for each operation.

## Huge pages

`go test ./internal/engine -run XXX -bench 'LockUnlock/nodes=2/held=2000000'`, one lock and one release at random among
2 million held locks, alternating runs on a shared 32-core VM:

| | ns |
|---|---|
| 4 KiB pages | 5,444, 5,008, 5,954 |
| Huge pages past the first 8 MiB | 4,259, 3,793, 3,965 |

With 1,000 held locks the pair takes 1,235 ns, so the rest is cache and TLB misses. The first 8 MiB stay in small pages,
because a huge page would add up to 2 MiB to a node that holds only a few.

## A directory's groups shared a few buckets

The group index took its bucket from the low bits of the hash, which are also the shard, so that a survey could visit one
shard's buckets. I had not seen the consequence: a directory's groups all belong to its own shards, so at 96 nodes they
shared a 96th of the buckets. A profile of the recovery of ungroupable names showed it, with 36% of the time in one chain walk.
It had also slowed every lookup, in proportion to the cluster's size.

| Option | Verdict |
|---|---|
| A second index for groups with an entry, or one for each owned shard | Groups would change index under a running scan. Rejected on paper |
| A table of segments for each shard | Another cache miss in every request. Rejected on paper |
| Skip the shard's bits, and let a survey scan the whole index | Chosen. With overlapped misses it takes about 90 ms for a million groups |

`BenchmarkRecovery/opaque/nodes=24`, both at once on a shared machine: the whole run, which is mostly the fill, went from 62
to 33 s, and an ordinary survivor's recovery from 0.65 to 0.36 s. The holder's went from 1.22 to 1.40 s, with two more scans.
The later binary also had the next change and the shorter entries of [recovery-speed.md](recovery-speed.md); with only those, the run took 61 s and the survivor 0.69 s.

## Prefetching splits

Linear hashing splits its buckets in order, so the records that the next splits will move are known. Prefetching them took
a survivor's import of frames from 0.135, 0.122 and 0.136 s to 0.121, 0.094 and 0.111 s, and the whole run from 10.2–11.6 s
to 8.5–10.3 s (24 nodes, simultaneous pairs).

## Long names broke the cap

The documentation said that the cap was not established near its minimum. A temporary random test settled it: 4 to 64 engines,
names of 130 or 4,000 bytes, stalled peers, mass releases and two deaths. Up to 16 nodes no peak passed 87% of the cap, even at
256 KiB. At 64 nodes with long names it reached 108% of a 2 MiB cap.

| Change, cumulative; 64 nodes and names of 4,000 bytes | Highest peak |
|---|---|
| Before: 8 KiB set aside for each link | 108% of 2 MiB, 104% of 3 MiB |
| 24 KiB, which covers each window with the longest message after it | 62% of 3.1 MiB, but 117% of 5.9 MiB |
| The target of a migration also reserves its announcement | 75% of 5.9 MiB, 85% of 11.7 MiB |

My guess had been the windows alone. The larger cause was that a new master sends the name to every holder, outside any
window, and many migrations can finish together. A cap too small for the
reserve now keeps a node from joining, where the reserve used to shrink silently.

A review then found two faults. The target reserved the announcement without checking that it fit, so a drain to a nearly
full node could lose a value block. And a source that aborts announces too: 60 operator moves to stalled targets took it to 192%
of its cap. It now starts none while those announcements would pass 1% of the cap. `engine/migration_test.go` reproduces all three.

Two tests had to follow the new limit, with unchanged expectations. A membership test of 24 nodes had an arbitrary cap of 1 MiB.
The scripts' small cap grew by the 64 KiB that the reserve takes from two nodes, because `fill rebuild` needs more than a link chunk of margin.
