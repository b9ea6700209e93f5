# Hiding the names of other users' locks

## Problem

Any user of the socket could list every locked path, also below directories that it cannot read, and `top` showed the busiest groups.
Restricting both to operators is simple. But a lock on a file with several hard links depends on the listing: a holder that created its
file has no name for the inode, so the second caller lists all path locks of the file system and calls `lstat` on each.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Treat every other user's lock as a path that cannot be examined | Each lock on a recently linked file would wait 10 s and fail beside any other user's lock on that file system |
| The daemon calls `lstat` for the caller | A hung server or its own mount could keep the daemon from exiting. It lacks a container's mounts, and a caller that chooses the directory can watch the lookups with a FUSE file system of its own |
| The holder labels its lock as public or as visible to a group | One more name for each path lock, and the mode bits do not describe ACLs |
| A 16-bit or chained hash for each component | A dictionary recovers the names. With a chain, 100 frames of one directory confirm a guess of that directory with 800 bits |
| **One byte for each component** | Chosen |

## Decision

The caller walks down the directories that it can read, and follows the entries with the right digest. The true path is always among
the candidates. A false candidate matters only if it is a hard link to the file, and locking that name is right anyway. Decimal digits
are added to the digest instead of being hashed, so a sequence of frames reveals 8 bits of its stem in all.

A caller cannot walk to the root of a mount of a subdirectory, and matching that root by digest would take 1 in 256 foreign subtrees for examined.
So it names its roots, and the daemon confirms them exactly. That would let a user guess a path one component at a time, which a quota of 256
different directories a minute bounds.

What a user still learns of another's path: its depth, and 8 bits of each component. A digest that also matches an unreadable sibling directory makes
the holder count as a possible link, which costs a wait or an error, and no exclusion.

A client that does not know the digests would lock a concealed name, get it at once and miss the holder. The daemon refuses its search instead.
