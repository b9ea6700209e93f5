# Byte ranges in the clients and the mount

The engine has one lock per range, and neither splits nor merges. SQLite needs fcntl's rules, so the clients add them.

## One algorithm for every change

`RangeOwner` computes the at most three ranges that replace those touching the changed bytes, locks the missing ones, and then
releases the old ones. A refusal at any step releases only new locks, so a failed call changes nothing. A request that may
queue is made outside the owner's semaphore, because one thread's `F_SETLKW` must not block another thread's unlock.

## Whole-file fcntl locks

They must conflict with ranges, so they became ranges. The alternative, not built, was to keep them as whole-resource locks and
give range holders an intention lock. It adds a round trip to SQLite's first lock, and a partial unlock of a whole-file lock
would need a conversion between the two forms.

Two clusters, before and after, served one Python process in alternating batches of 50, with a remote master. The figures are
the change in the median of 5,000 cycles, and in the CPU time of the mount and the daemons. The load average was 160 to 280 on
32 cores, so `flock`, whose requests did not change, shows the noise.

| Cycle | Release confirmed by a callback | Release confirmed synchronously |
|---|---|---|
| `flock`: lock, unlock | +4%, +3% | +12%, +4% |
| `fcntl`: lock, unlock | +19%, +12% | +4%, +6% |
| `fcntl`: PR, EX, unlock | +31%, +33% | -1%, -2% |

A callback wakes the reader goroutine, while a synchronous caller reads its own answer, so the last release of a change is now
synchronous. An upgrade still sends one more release than a conversion did, but does not wait for it.

Over 2,000 files, the daemons' memory for a whole-file `fcntl` lock rose from 291 to 357 bytes. For `flock` it stayed at 302.

## SQLite in WAL mode

The mount keeps shared mappings coherent, so WAL mode seemed to work on two nodes. Killing one of them lost 20 of 25 committed
rows: commits are recorded in the mapped `-shm` file, the dirty page ended with the node, and the survivor's open connection
kept the next one from rebuilding the index. FUSE reports no store to a mapping, so the mount cannot write it through. Refusing shared mappings
would also break WAL mode on one node. The mount now confines an index to one node through SQLite's own lock on byte 128
(`internal/lockfs/walindex.go`), which needs no further cluster lock.

## Checking

The history checker needed no change: the recorder writes a range as one lock per byte. With `<` for `<=` in the engine's
overlap test, a fault test reported 103 violations of exclusion, sequence and order.

A query that ran during splits found no holder of a byte that was locked throughout, in 4 of 4 runs. A dump drops a lock that
is released between the master's listing and its node's description, and a split releases the lock but not its bytes.

`F_GETLK` may return any conflicting lock, and Linux's choice differs from ours. The differential test therefore compares a
range query's type and bounds only where they are unique.

LTP 20260930's `fcntl17` allows 10 s for `EDEADLK`, so it failed with a `deadlock_timeout` of 10 s and passed with 1 s. With their
children moved to a second mount, `fcntl11`, 14, 17, 19, 20 and 21 fail, because a remote holder's process ID is reported as 0.
