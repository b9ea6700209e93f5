# Groups for names without a frame number

## Problem

A name whose last digits were not its frame number got a group of its own, with three copies of its whole path. With
`mixed` names that took 235 bytes a resource against 78 for plain frames, and four times as long to recover
([mixed-names.md](mixed-names.md)).

## Options

| Option | Why not |
|---|---|
| One group for each directory | A directory of a million files cannot be balanced, moved or rebuilt on one node |
| A fixed number of hash buckets for each directory | Three files take three groups, and a million still make large ones |
| Split a full fragment and move half of its locks | Every holder's records change groups, and a death in the middle needs a recovery protocol of its own |
| Replace the leaf by a digest | Two names could then share a lock, and dumps could not name it |
| **Seal a full fragment** | Chosen |

Only the last was built. A sealed fragment keeps the files that it has, as a Bloom filter, and all other names go to its
children. No lock moves. The filter hangs on an internal NL lock, so migration, rebuild and the purge of a dead node's
locks needed almost no new code. A false positive is harmless, because all nodes use the same filter.

The choice of digits changed too: the last number between separators, unless a word looks random. A wrong "sequence"
costs a group for each file, and a wrong "fragment" only a leaf, so doubtful names go to a fragment.

## Results

`go run ./internal/lab/policysim -scenario studio -nodes 8 -resources-per-node 120000 -duration 30s -names SHAPE`, with
two holders of each resource:

| Shape | Bytes a resource | A hot shot's grants that are local after 1 s |
|---|---|---|
| frames | 146 | 100% |
| uuids | 208 | 100% |
| mixed | 192 | 90% |
| source-trees | 249 | 92% |
| small-directories | 306 | 87% |
| opaque | 240 | 77% |
| gfs2 | 179 | 73% |
| flat | 471 | 68% |
| one-directory | 272 | 15% |
| hashes | 258 | 13% |

The last two are the price. Their directories hold the files of many nodes, so a fragment has no dominant user.

## Livelocks that the simulator found

- A seal was evicted as idle between its grant and the answer to the request that had asked for it. It is now kept while
  the group has requests.
- A refused seal made the redirected request ask for it again at once. That request now fails with the same refusal.
- A seal waits for the group's delegates. Meanwhile the redirected request went round without pause. It now waits too.
