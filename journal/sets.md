# Sets of locks

## Problem

A render locks 2,000 frames. A loop of `FileLock` took 4 to 13 s on a mount, kept 2,000 descriptors, and could deadlock with another such loop.
The targets were 10 ms for 2,000 opaque names and 100 ms for 2,000 paths, all or none, without deadlocks or starvation.

## The algorithm

| Option | Verdict |
|---|---|
| One request after the other, in a global order | Correct, but a round trip for each name: 8,000 names at 30 ms take 4 minutes |
| Queue all requests at once | Two sets each get a part. It needs deadlock detection and victims, and a large set is the usual victim |
| Try all, release all after a conflict, repeat | No deadlock, but a large set starves beside any steady stream of single locks |
| **Try all; after a conflict keep the prefix and queue there** | Chosen. The prefix only grows, and each queue is fair |

The price is that a waiting set blocks its prefix. Sending all remaining names again after each conflict would be quadratic, so a round
has 4 names after a conflict and then doubles.

Two overlapping sets that may not wait can each get a part, and then both fail. The one that holds the lowest name therefore repeats its
conflicting try-lock for four times the duration of its round. That makes the double failure rare. Excluding it would take a round trip for each name.

The order must agree with that of a single path lock, which takes its names by family. The first version ranked a name by its text alone. The
test with mixed spellings then deadlocked, because the relative path `path/new` looks like a mount's name. Only the caller knows which it is, so it says so.

## Where the logic lives

A set in the daemon would have spared Python a second copy of about 150 lines. It was not built, for these reasons:

- A set of paths has up to 500,000 names of up to 4,096 bytes. The daemon would have to hold and sort them, under its cap and in its event loop.
- The client must keep every name, handle and sequence number for a replay anyway, and a waiting set would need a new kind of replay.
- Paths resolve only in the client's mount namespace and with its credentials, and again after the grants. So a C library needs a child process
  for the path rules in any case, and gets `pathlock.LockAll` with it.

The protocol did not change, so sets also work with the previous release's daemon.

## Paths

A single path lock reads the mount table and calls `lstat` on every component, twice. A set resolves each directory once in each pass. In Go the ordinary
resolution runs on a cache, in up to 16 goroutines. Python resolves a placeholder in the directory and replaces the last component, since its full
resolution takes over 100 µs. A test compares both with the names of single locks. One search covers the hard links of all members.

On a mount each missing frame was still two FUSE lookups. After four misses a set lists the directory instead, within 16 entries for each member. The
listing is trusted only for names that a server cannot match in another way: by case, by a short name, or as a hidden entry.

A search for hard links failed above 4,096 path locks on one node, which two renders now exceed. A listing can therefore be divided into up to 256 parts. The part depends only on the
digests that every user may see, and not on a record's position, which a restart between two parts would change.

## Python

An ordinary request has five objects and passes about 280 calls. A batch has none for each lock: a regular expression finds a run of grants in the input, and
`struct.iter_unpack` decodes it. Objects exist only during a replay. The second pass keeps the record of each file that has not changed.

## Figures

These are from a shared 32-core machine with a load average of 200 to 500, so they are upper bounds. docs/performance.md has the present ones.

| 2,000 members | First version | With the change |
|---|---|---|
| Python, missing local files, CPU time; the second pass keeps unchanged records | 76 ms | 46 ms |
| The same, existing files | 108 ms | 66 ms |
| `run`, missing files on a mount; listing | 4.3 to 9.6 s | 0.09 to 0.41 s |
| Python, the same | 1.9 to 7.4 s | 0.05 to 0.11 s |

The runs of the last column had a higher scheduling priority, which explains much of the mount's gain: existing files, whose lookups did not change, fell from 3.1–13.7 s to
0.28–0.98 s. The listing itself replaces 4,000 requests by about 20. Existing files on a mount miss the target, because each needs a lookup for its link count.
