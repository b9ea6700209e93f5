# Tree locks

## Problem

`run DIRECTORY` covered nothing below it. A writer of 21 frames beside an archive that ends with `rm` lost 11 of them. With `--tree` it loses none if it
takes path locks, and 12 if it does not; with `--tree --enforce` it loses none either way (three daemons and three mounts on one machine).

## What an ordinary lock holds

| Option | Result |
|---|---|
| Nothing; the tree lock lists the locks below it | Not built. It visits every member, and later locks would still need a check |
| CR and CW on each ancestor, as in VMS | Not built. CW is neither delegated nor granted by a partial copy, so the root would be a hot resource that one silent master stops |
| **CR and PR on each ancestor; the tree lock takes CW or EX** | Chosen. The conflicts are the same, and the common side only reads |
| Intentions that a process caches while it is idle | Not built. A stopped process without any lock would block a tree, and a try-lock after a release would fail |
| Intentions that the daemon adds | Not built. It would cost the clients nothing and cover those of da295f6, but a restart would have to replay locks that no client knows |
| Names by inode number | Not built. They follow renames, but miss directories that do not exist yet and those above a bind mount |

The intentions are try-locks that are sent just before the first name, so they add no round trip. A client's concurrent locks share them.

Median of an acquisition and release in EX, with and without intentions in alternate iterations, from each of three nodes on a loaded machine:

| Path | Go | Python at first | Python |
|---|---|---|---|
| Local disk, 6 intentions | +4 to 5% of 0.8 ms | +14 to 19% | +12 to 13% of 0.8 ms |
| Mount, 14 intentions | +4 to 7% of 1.7 ms | +12 to 14% | +8 to 10% of 2.5 ms |

Python gained by applying the grants of a batch in one step. What remains there is one event for each confirmed release.

## Waiting

A job that holds a lock below a tree may need a second, so a tree lock that simply queues deadlocks with it.

| Option | Result |
|---|---|
| Intentions always pass waiters | Not built. Any busy directory starves its tree lock |
| Each blocked request passes after 10 s | Not built. A program that opens 1,000 files would wait 10 s for each |
| Only the holder's relatives pass | Not enough: A holds a lock inside and waits for B's lock outside, and B waits behind the tree lock |
| **The waiter withdraws at doubling intervals, and relatives pass at once** | Chosen. No cycle through a waiting tree lock lasts longer than one attempt |

Only a holder whose sequence number precedes the waiter's ticket lets its relatives pass. Otherwise one process with overlapping locks would starve the waiter.
The attempts stop growing at 16 s. Without that limit no tree lock would starve, but one forgotten open file would stop a directory's users for hours.

## Jobs

The daemon reports the caller's ancestors, since only it knows the process IDs that dumps show. An environment variable alone is no proof: farm schedulers copy environments.
A descendant that passes its ancestor's guard holds another kind of the same name, for which the next guard waits. So it may outlast the tree lock.

A descendant's lock on the held path itself has nothing comparable, since ordinary locks pass no barrier. It is therefore allowed only under `run`, which outlasts
its descendants. The first version moved all of its names into the job's lockspace once the job held any. After a rename within the job, nothing then held the new
path, and another node got it. Now only the held names move, and the other spellings of a held path.

## A silent master

The root's intention lock is read by every path lock on a file system, so its master must not stop them. A partial copy grants it only if that master had a claim.
Without racks or workers it got one only after eight reads, and often never. With the master paused, an unrelated path lock was still waiting after 8 s in each of three
variants; with racks it took 2.5 to 2.7 s. These groups now get a claim at once in any cluster. A master that is paused in the first moments still has none.
