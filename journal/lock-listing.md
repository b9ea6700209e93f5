# Listing locks

## Problem

`locks NAME` needs the name. An operator with a hanging job knows only a node, a process or a directory, and one node may
hold ten million locks.

## Options

Only the chosen options were built, so the others have no figures.

| Question | Chosen | Not chosen |
|---|---|---|
| Who answers | The requesters. They have the process, the delegated locks and the requests that no master has seen, and need no lease | The masters, which would need a message for each lock's process |
| Order of the scan | Memory order. The position is one number, so an abandoned listing leaves nothing behind | The sessions' lists. That is faster for `--pid`, but each deletion must move the cursor, and a client that keeps locking extends the scan |
| What a limit keeps | The oldest, in a heap. A name is rebuilt only if its entry enters the heap | The first found, which would miss the longest waiter |
| A stalled node | 2 s without a byte. A scanning node sends heartbeats while its loop runs | One deadline for the answer, which is either too short for a large node or too long for a stalled one |
| The merge | One entry at a time from each connection into one heap | Whole answers, of which 48 would be in memory at once |

A limit on the count alone would allow 16 MiB of names. With a limit on bytes too, a young lock with a short name could
follow an older one that was omitted, so the heap remembers the highest omitted rank.

## Cost

`go test ./test -run xxx -bench NeighborOfListing -benchtime 10x` lists a node's million locks without a pause, by directory.
On 32 shared cores at a load average of 74, a listing took 80 ms. A neighbor's median wait was 359 µs against 379 µs without
listings, and its p99 3.95 ms against 3.62 ms. The machine's load dominates those waits, and would hide an effect of 100 µs.

## Left open

A mount's own locks have inode numbers and no path, so `--directory` misses them. Walking the directory would take locks
itself, and could hang behind the very holder that the operator is looking for.
