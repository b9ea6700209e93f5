# Sizes, whole writes and mappings in the mount

Scripts that compare the mount with ext4 showed lost writes and old sizes without any fault. Before the changes below, the tests in
`data_test.go` kept 200 of 600 `RWF_APPEND` records, mixed two writes in the second round, and got a wrong size in 17 of 24 cases.
Kernel functions are those of Linux 6.1 and 6.12, in Debian's source packages. The tests ran on 7.3 and, emulated, on 6.1.

## The size

`generic_write_checks_count`, `generic_copy_file_checks` and `flock64_to_posix_lock` read the inode's size before FUSE sends any
request, and so do `sendfile` and page faults. That cache cannot be turned off.

| Option | Result | Chosen |
|---|---|---|
| Correct each request | A copy at the old end of the file and a fault beyond it send none | No |
| Keep the write lock while the file is open | One reader would block all writers | No |
| After a change, each node with the file open takes the write lock again | Not built. The writer must keep that lock between the requests of a call, and cannot write dirty pages during a truncation, so it would deadlock | No |
| The writer keeps its lock and passes a barrier, at which the others read the size from the source | No wrong size | Yes |

A node subscribes only when it loses the write lock of an open file, so a file with one user needs no further lock. Its writer pays one
try-lock for each grant.

**Raising.** A reply with a new size makes the kernel truncate its cache later, which zeroes newer data. `fuse_notify_store` raises the
size and truncates nothing, even during a local truncation. An earlier attempt with zero bytes failed (mount.md). One byte from
unreadable memory works: the size is set before the copy fails.

**Lowering** still needs the mount's own `stat`. Root finds the file by `open_by_handle_at`, since the opener may have exited.
I first lowered the size even while a page read waited for the lock. The `stat` then blocked on that page, the size could not be raised
again, and 2 of 100 random histories had a wrong result, such as SIGBUS within the file. The size now stays too large until that read is served.

Two other paths still lowered the size under a pending read. The kernel then zeroed the page's tail after the read, by which time
another node had written there. 750 repetitions of the model's seed 7309 did not repeat its wrong load, so that this was its cause is
inferred from the history. `pendingread_test.go` forces the order.

| Path | Result before | Now |
|---|---|---|
| `stat`, `open` or a lookup under PR, while the read needs EX | The size stayed too small after the write | The call takes EX, whose revocation serves the read. A lookup counts as unlocked |
| A reply without the write lock, as for `futimes`, after a canceled refresh | Loads gave 0, and a store wrote the zeros over the other node's data | It repeats the kernel's size |

**Zeroing after a reply.** `fuse_change_attributes`, `fuse_do_setattr` and `fuse_file_fallocate` zero part of a cached page after the reply. They first
visit every mapping, so 50,000 mappings widen that window from microseconds to tens of milliseconds (`delayed_zeroing.py`). Each case then failed in 2 of 2 runs.

| Change, followed by another node's | Result before | Now |
|---|---|---|
| A local truncation or hole; a write | A store wrote zeros over the acknowledged write | The revocation waits for the end of the call, even without a pending read |
| A local truncation; a shorter one | `EIO`, since the call waited for the read and the read for the smaller size | The same |
| A remote truncation; a write | Loads gave zeros | The read that blocks the refresh fails, and the kernel repeats it once |

The first fix still gave `EIO`: it took 30 ms of CPU time as proof that the call had ended. For these calls it now needs that much user time.

In the last case no right result is certain. Only a reply with attributes lowers the size exactly, `truncate_inode_partial_folio` then zeroes the page,
and `filemap_fault` may take the page's lock before it. If that happens again after the failure, the program gets SIGBUS or `EIO`. At first a local write could
cause this too, in 1 of 300 rounds of `data`, so it now waits for the refresh before it extends the file.

## Whole writes

The revocation waited for the end of an append's system call. It now does so for every write. The thread's `write_bytes` tells io_uring
and AIO calls apart on 6.12, which counts a call's length at its start, and a thread that sleeps without a request has ended its call.
Waiting 5 s for any blocked thread stalled other nodes behind `copy_file_range`, so the wait now checks the system call's number.

## Mappings

A direct write changed the source while a dirty page kept the old bytes, and the page's writeback undid it.

| Option | Result | Chosen |
|---|---|---|
| Write back only the bytes that differ from a copy | Doubles the memory of each mapped file. Not built | No |
| Send all writes through the page cache | Puts a concurrent append's data at an old offset, before any lock | Only before 6.6, and not for `O_APPEND` |
| Drop the pages, and hold back their reads until the change is made | No lost write. It also replaced the hiding of the size during a write | Yes |

The first version deadlocked within 40 random histories: `lockcache` admits no writeback while a revocation waits for pins, and the
writer now has a pin while it waits for writeback. Page I/O and truncations, which stop writeback, therefore also pin reentrantly. A read that waited for a local
truncation used to be served by force and fail with `EIO`. The invalidation now starts another pass without it.

One run of the mapping test, at a load average near 130, loaded the old bytes directly after `fallocate`. About 25,000 further rounds and
380,000 rounds of two narrower loops did not repeat it. My guess is `zap_present_folio_ptes`, which unmaps a clean page before it
flushes the TLB, in a preempted `stat` of a third process. The narrower loops were meant to show that, and did not. `fuse_file_fallocate`
itself zeroes the range in the page cache before it returns, so the old bytes cannot have come from a page that the mount had left there.

## Pages of a mount that has ended

The kernel keeps them, even after an abort. The daemon has a clone of the device, and now also a table of the open files, so it
drops their pages before it releases the locks. Two things failed on the way:

- A daemon that was killed during that notification could not exit, since it waited for its own reply. The watchdog now covers it too.
- Recent kernels refuse notifications after an abort, and the watchdog aborted after 1 s. It now waits for the daemon, which frees
  the killed mount's requests with `FUSE_NOTIFY_RESEND`.

## Cost

Medians and ranges of three alternating runs of a48b39b and 33c220e, on ext4 with three nodes. The 32-core machine had a load average
near 140, so only the differences whose ranges do not overlap are real. The ratios are to bindfs, from
`go test ./internal/lockfs -run '^$' -bench Programs -benchtime 5x`. The times are the median call of a 1 s Python loop.

| Case | Before | After |
|---|---|---|
| `stat` | 0.98 (0.95–1.05) | 1.01 (0.96–1.12) |
| `ls -l` | 1.27 (1.09–1.46) | 1.48 (1.06–1.69) |
| 4 KiB reads | 0.31 (0.28–0.33) | 0.14 (0.11–0.42) |
| `git status` | 1.43 (1.35–1.61) | 1.57 (1.46–1.73) |
| `tar` and `rm` | 3.9 (3.8–4.0) | 3.2 (3.1–4.0) |
| 4 KiB `pwrite`, which now reads `/proc` | 23 (19–66) µs | 48 (39–67) µs |
| 1 MiB `pwrite` | 366 (245–485) µs | 409 (339–585) µs |
| 100-byte append, with the file open on no other node | 58 (26–68) µs | 57 (38–63) µs |
| The same, with the file open on two idle nodes | 65 (26–74) µs | 1,408 (1,107–1,801) µs |
| The same, from two of those three nodes in turn | 612 (390–744) µs | 2,602 (2,084–3,237) µs |

## What Linux forces

| Result | Source |
|---|---|
| The offset after a simultaneous append | `generic_write_checks_count` sets it to the inode's size, and `fuse_direct_io` adds the reply's length. The reply has no other field, and `fuse_dev_do_write` rejects the errors that restart a call. Failing the call would break every shared log |
| `RWF_APPEND` through io_uring or AIO | `fuse_write_flags` sends the open file's flags and the sync flags. The request equals a `pwrite` at the old end, which must succeed |
| The end of a write | `fuse_direct_io` and `fuse_perform_write` send neither a total length nor a last-request flag |
| A size that stays too large | `fuse_change_attributes` returns early under `FUSE_I_SIZE_UNSTABLE`, and otherwise calls `truncate_pagecache`, which waits for locked pages. A lock request has only absolute offsets |
| Futexes | The kernel queues waiters by inode and offset, and tells the file system nothing. LMDB's lock on byte 0 lets the mount refuse that one program |
| Pages without a running mount or daemon | A mapped page is read without the kernel, and `fuse_abort_conn` drops none |

## Passes that drop pages

A process that kept storing to a mapped page starved `pwrite`, `fallocate` and `copy_file_range` on it, at 1 or 2 calls a second. Each pass of the
invalidation served the read that blocked it, and so needed another pass. That one began after the next fault had locked its page and before
its request had arrived, so it could not skip the page either. On one core the request came first, which hid the bug.

Only the first pass now serves reads. A later one is abandoned, and its successor skips the read, which stays pending. The 300 rounds
of `MappingAndSystemCalls` then took 6.6 to 9.3 s in 8 runs on a loaded machine. Before, one run passed within 25 s and one did not.

Before Linux 6.6, the wait for the last page of a cached write ended after 50 ms without page I/O. One loaded run in an emulated guest lost a
`copy_file_range`. From reading, the invalidation had had no processor for that long. The time now counts only while its thread is blocked.

## The size after a crash

The model test once saw `lseek` return 2^62 when the mount was killed. The daemon gives a dead mount's files that size, so that `sendfile` fails
instead of ending early. `lseek` reads the size after its reply, so a thread that has not run yet can see it. The daemon now invalidates the attributes, and raises the size
750 ms later, while the mount's locks still keep the old one right. Ten kills beside six looping processes did not repeat the result, even without that delay.
