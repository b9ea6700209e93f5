# Record layout

## Problem

The memory target allows 64 bytes for a further lock, requester and master together, with indexes. Memory must not be stranded when
short and long names alternate, and no index may pause to rehash.

## Options

| Option | Verdict |
|---|---|
| Slabs of several sizes, compacted incrementally (the starting design) | Moving a record means fixing every index into it, including handles held by clients and peers. Rejected on paper. |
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
