# Enforced locks

## Problem

A lock stopped no unmodified program. Beside a publisher that runs `cp` under `run` without a pause, oiiotool failed 38 of 40 reads of a 13 MB image on three mounts.
With `--enforce` it failed none, in 42 s instead of 36 s, while 206 publishes ran instead of 284.

## What the mount holds

| Option | Result |
|---|---|
| The enforced lock holds the file's `open` lock | Not built. It misses a file that is created or replaced under the lock, and the holder's own opens would lack their `open` lock |
| One more lock for each opened file | Not built. It adds a quarter to the lock operations of a first read |
| One lock for each mount, given up at the first enforced lock | Not built. Every enforced lock would wait for every silent node |
| **One lock for each directory on the path, and one for a directory's files, which an enforced lock splits** | Chosen. The `open` lock is only a barrier for files that are open already |

A directory's first use costs two cached locks, and its first writer one more. A file costs none. The first version also asked the source for each opened file's link count; it now takes the cached one.

`lockcache` did not fit. After a blocking notification it admits no pin until the last has ended, which for an open file can be hours after the waiter has given up.

## Where a call waits

An `open` holds no lock of the kernel, and waits in its request. A change holds its directory, which the lock's holder may need, so it gets `ESTALE` and waits in the restarted walk.

A missing name was not held back at first, so a publish by `rm` and `cp`, or by two renames, gave readers `ENOENT`. `ESTALE` for its lookup failed in 4 of 30 loaded test runs:
in a revalidation, Linux takes that error for an invalid entry and asks again at once. It also made path locks wait in their `lstat`. The lookup now reports a link to its own name,
and the caller waits in `READLINK`. That needs a call that follows links.

## Changes by the holder

A guard is named after an entry, so `mv file moved` by the holder let other nodes read the unfinished file.

| Option | Result |
|---|---|
| Refuse the rename with `EBUSY` | Not built. Editors and many exporters rename the old file before they write the new one |
| Each `open` also takes the guard of its inode | Not built. It is the lock for each file that was rejected above, and misses a file that is created under the lock |
| The mount takes the new entry's guard, with a label that names the job | Not built. Nested `run` commands and the Python client would wait for it |
| **The mount takes that guard in a session with the holder's process ID** | Chosen. Every mount and client already exempts a holder's descendants |

The guard is awaited with no other lock held, since a call of another node can hold the entry's access lock while it waits for the directory. So the change finds the need under its
locks, gives them up, and is repeated. A call without a job pays nothing. The first version took a guard that the mount still held for an earlier lock of the same process for the job's own, and
released it with that lock. A guard now lasts until all its origins have ended. A directory that is renamed cannot get a guard on its old entry in bounded time, since any file below it may be open.

## `flock` within a job

The mount resolves each name into the job's lockspace as `pathlock` does. It recognizes a job by the access lock of the `open`, and the holder by the command name of `run`'s supervisor.
Reading `LOFTLOCK_JOBS` from the caller's environment needs its memory lock, which a page fault on the mount can hold.

## `cp -r`

It closes a directory before it examines the files, and skips a file whose inode number changes between `lstat` and `open`. Keeping a closed directory's access lock for as long as its
process stays active would let any polling program starve a publish. It remains a known issue.
