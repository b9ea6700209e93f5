# The engine's instructions for an operation

`go test ./internal/engine -run 'TestOperationCosts$' -v -costs` counts a remote lock and release on both engines, with about 330 instructions of the test itself.
Each row includes those above it.

| Change | 64 requests in a batch | One at a time |
|---|---|---|
| a0055ae, with the fixes to the memory reserve | 13,171 | 28,959 |
| The four frequent messages at fixed offsets, written into the link's buffer and handled by pointer; the window in the frame | 10,572 | 25,968 |
| The 22 checks for waiting work inlined, in place of a table of closures | 10,484 | 20,502 |
| A name parsed once; a list of recently freed cells; fewer lookups and copies of records on the uncontended path | 9,128 | 19,184 |
| The new placement policy and takeover | 9,055 | 19,788 |
| A table of character classes | 8,671 | |
| Combining | 8,996 | 18,836 |
| Later features, up to 54b51be | 9,111 | 19,003 |
| A leaf scanned without calls; its slash found by a bit count | 8,986 | 18,864 |
| An answer's handler looks each record up once | 8,756 | 18,662 |
| The same for sending a request or a release | 8,734 | 18,603 |
| Fewer calls in the lock table for a lock without a queue | 8,637 | 18,494 |
| `Link.Extend` inlined; a key compared with fewer bounds checks | 8,490 | About 18,500 |
| [Sparse indexes, and prefetching by the number of locks](kernel-time.md#cache-misses-and-the-order-of-writes) | 8,483 | 18,479 |

The checks for waiting work were the surprise: a fifth of an unbatched operation, and nearly all requests of the studio load are unbatched. The test does not prefetch, so it
does not show the gain of parsing once.

## Tried or considered, and left

- Profile-guided optimization saved 6% and 8%. It needs a binary profile in the repository that ages with the code.
- Passing a node's messages to itself without encoding. The fixed encoding takes about 45 instructions each way, and a second queue would have to keep the order with the first.
- Routing by offsets in place of slices took 9 instructions more.
- Classifying eight characters at a time came to about the table's cost on paper.

## Why not 5,000

The profile is flat: no function has over 5%. The name takes 1,500 (choosing the digits, building, hashing and comparing a 130-byte key), the checks of record tags and the work
counter 750, and the four messages 1,200. The rest creates and frees four records and their index entries on two nodes. Halving that needs another record layout, and would
give up the checks that catch a use after free.

## One window

Five limits of the engine were about requests: the credit, two writes in flight, one write to a crowded master, a flag for memory, and its timer on the requester. Each frame now carries one
byte, the receiver's window, and `network/window.go` is the only code that acts on it. The credit stays, because it bounds the buffers. Six send functions became one, with a class and a timing.

## Idle checks

Shard backups, write intents and the new components raised a single remote lock and release from 19,322 to 20,060 instructions. Most of that was calls in the lists of tasks, which each wake-up
evaluates. With three conditions made small enough to be inlined it is 19,565. The record accepts the rest: 1.3 to 2.0% on each load.
