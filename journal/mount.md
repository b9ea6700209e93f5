# What the mount lets the kernel cache

A reader must never see stale data or sizes, and FUSE tells a server neither when the kernel has applied an answer nor
where a system call ends. All experiments ran on Linux 7.3 with three mounts, on a machine with a load average of 30 to 140.

| Option | Result | Chosen |
|---|---|---|
| Page cache for writes | 5,000-byte appends interleaved in 3 of 3 runs: the kernel splits them at pages | No |
| Page cache for read-only handles | Passed 5 of 5 runs with one reader per mount. With three more threads calling `stat`, `pread` missed the last byte in 1 of 5: the kernel discards an answer that crosses another, and cuts reads at the older size | No |
| Direct I/O, each append by itself | 2 and 3 MiB appends interleaved in 3 of 3 runs | No |
| Direct I/O, keeping the lock after a large append | No interleaving | Yes |
| Always caching attributes under the lock | `SEEK_END` was stale in 3 of 3 runs examined: the invalidation discards the answer in transit | No |
| Caching attributes only for a known size, and not for 1 s after a conflict | No stale size, also in 5 runs with the three extra threads. The crossing of two answers remains possible for `SEEK_END` | Yes |
| Caching directory entries | Not built. Invalidation takes the directory's kernel lock, which a local `mkdir` holds while it waits for the cluster | No |
| Splicing reads, 512 KiB each | 1,826 µs per 2 MiB frame against 1,702 µs with a copy (medians of 3) | No |

Direct I/O has a price: the mount reads about 1.7 GB/s where the cached source reads 17 GB/s.

## Mapped pages

Dropping pages at once on a conflict often dropped a page before the faulting thread had used it. The mapping test took 11
to 31 s; with a minimum page lifetime of 1 ms it takes 2.8 s.

A thread that invalidates pages waits uninterruptibly. The wrong guess was that bounding this wait, by serving a blocking read
after 10 ms, made SIGKILL safe. The first kill under random mapped writes left the process unable to exit, with its locks
held and the other node blocked. Hence the watchdog, which aborts the connection from outside.

## Overhead

Microseconds per frame, with locks and then without. The first method alternated whole runs, and load dominated it: the
second pass sends no request, and still differed by 15%.

| Method | Frames | First pass | Second pass |
|---|---|---|---|
| Whole runs | 12 MiB | 8107 7352 7806 7411 7382 / 7280 6070 6003 6401 7017 | 7003 7293 5749 7365 6844 / 5705 6688 5549 7524 7587 |
| Whole runs | 2 MiB | 2427 2349 2418 2455 2480 / 1928 2072 2248 2143 2325 | 2241 1900 2121 2148 2127 / 1818 1855 1945 1822 2230 |
| Whole runs | 2 MiB | 2368 2504 2406 / 1916 2394 1892 | 1951 1975 1895 / 1702 1808 1594 |
| Whole runs | 128 KiB | 1263 1215 957 827 1264 / 1174 1132 652 470 1321 | 1020 963 622 542 945 / 1095 986 366 360 1136 |
| 25 frames | 12 MiB | 7475 8092 8275 8683 7997 / 6692 7428 7995 7228 8173 | 7338 8021 7629 6926 6871 / 7251 6862 7146 6493 7073 |
| 25 frames | 2 MiB | 2230 2741 2624 2678 2787 / 2323 2761 2645 2233 2515 | 2223 2746 2339 2201 2180 / 2183 2689 2319 2200 1946 |
| 25 frames | 128 KiB | 1461 1327 1336 1362 1226 / 1338 1148 1261 1304 1098 | 1130 1093 1081 712 1285 / 1105 1059 1101 793 1269 |

The gain of prefetching the next frames' locks was not measured by itself.

## A mount that opened the wrong files

Two runs of `TestCoherence` on a loaded machine each had one mount that read 0 bytes from an open file and then found no
file at all. I first suspected a stray SIGTERM. The cause was the watchdog's thread with a private descriptor table. If
its goroutine happened to be on the main thread, `/proc/self/fd` showed that frozen table, and the mount reopens files
through that directory. It happened in 1 of 180 starts, and in 0 of 180 once the goroutine avoids the main thread. The
tests now check the table of every mount that they start.

## A reopened file lost its lock

Two soaks of the independent test found two mounts holding one `flock` for some milliseconds, and a lost update. No fault was
needed. The kernel reports a file's last close after `close` has returned, and identifies a `flock` or OFD owner by the open
file's address, which the next `open` reuses. The new file found the old one's lock under its own ID and kept it, and the late
report then released it. A loop of open, lock and close lost 29 of 79,736 locks.

A `flock` owner is now the mount's own handle. OFD locks look like POSIX locks, whose owner spans handles, so a successful
conversion ties the lock to the requesting handle, or takes a new lock if the release came first. Tying it before the conversion was
simpler, but left a file whose upgrade failed with a lock that it never took. An OFD lock that is taken in this interval passes waiters, as if the file had stayed open.

With that fix, 3 of 42,775 blocking OFD requests in a mixed loop failed with `EDEADLK`: the new file upgraded the closed one's
shared lock behind a waiter. A deadlock on another handle's lock now waits 25 ms for that lock's release before it is reported.

## An interrupted down-conversion

A review of that code found an older fault. A signal during `F_SETLKW` from a write lock to a read lock gave `EINTR`, although the
down-conversion took place. The caller then assumed its write lock while another node read: 485 of 3,000 rounds with a timer signal
for POSIX locks, and 783 for OFD locks. Such a call now succeeds.

## Caching entries and data after all

With the choices above, a repeated `stat` took 196 times as long as on bindfs. Both obstacles had a solution. The 25 ms waits
above are gone too (mount-advisory-locks.md).

**Entries.** The directory's lock is the wrong cover, since each creation would drop all its entries. The file's `meta` lock is
wrong too: an invalidated entry shows as deleted in `/proc` and breaks `getcwd`, which a remote `chmod` must not cause. Entries
have their own lock, which only unlink and rename take in EX. The deadlock on the kernel's directory lock remains, and ends
when the entries expire after 1 s.

**Sizes.** The kernel discards a reply that another has overtaken, and `SEEK_END` and cached reads then use the old size. I
expected a store notification of zero bytes to raise the size. It does not, and `TestCoherence` failed within 60 writes. A store
of one byte locks a page, and cannot shrink a file. The mount now calls `stat` on the caller's own descriptor, through `/proc`,
until the kernel shows the right size. It does so only when the size may differ from the kernel's.

**Appends.** A `writev` of 1,000 one-byte buffers interleaved, since the hold applied only from 512 KiB. The thread's `syscw` in
`/proc` changes exactly when the call ends, so a revocation now waits for that.

The machine had a load average above 300 during these steps, so the table has the mount's CPU time and counts, not durations.

| Change | Measured on | Before | After |
|---|---|---|---|
| A pooled buffer for listings, and edge-triggered polling, together | CPU of a warm `git status`, 715 requests | 210 ms | 39 ms |
| The same, and one batch of lock requests for a new file | CPU of unpacking and removing a source tree | 1,560 ms | 1,140 ms |

The profile before them had 37% in the garbage collector, from one large allocation for each listing. Requesting the name lock
only at a file's second lookup saved locks in a scan, but `ls -l` then sent a lookup for each file in three passes. The first
lookup now waits up to 5 ms for it.

### Zeros that nobody wrote

The coherence tests passed with the page cache, but a random mix of reads, appends and truncations on two mounts read zeros
about once in 2,500 operations. The kernel pads the last page with zeros and trusts its size, so each moment at which the size
is ahead of the page shows them. Each cause was found by removing the one before.

| Cause | Fix |
|---|---|
| A `stat` reported a local write's size before its page was invalidated | The old size is reported until then |
| The thread that receives a new size zeroes the page's tail later, perhaps after the next read | While a file has a reader, only the mount's own `stat` changes the size, and a release or write waits for it |
| The kernel ignores sizes during a local truncation, and an append from a stale offset makes the size too large | A short read waits without its pin, and is repeated |
| A reader got the page, and looked at the size only after the next local write | The write waits for that read call: up to 50 ms, and longer while the reader is preempted |

Repeating a read that a revocation had forced stalled both mounts for 23 s, so such a read fails instead. The mix then had no
zeros and no error in 63,000 operations. For comparison, in a loop of one writer that truncates within a page and one reader,
ext4 returned zeros in 191 of 9 million reads, and bindfs in 86,255 of 5.3 million.
