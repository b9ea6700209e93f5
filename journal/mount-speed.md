# The mount's speed

For a user who owned none of the files, da295f6 took 11 to 50 times as long as its source for most metadata work, and over NFS it sent
more requests than plain NFS for a repeated job. The earlier benchmark ran as the files' owner, and so missed the largest cause.
A FUSE request costs what it does on bindfs, so each step below removes requests, lock waits or calls to the source.

`test/mountspeed` has the rows. The machine's load average was 50 to 390 on 32 cores, so the counts are reliable and the times are not.

| Row | Requests in da295f6 | Now | Cause |
|---|---|---|---|
| Python's start, cold; warm | 10,215; 9,903 | 2,127; 1,717 | The root's ACL, and listings |
| 10,000 failed `stat`s of 500 names | 20,358 | 607 | The root's ACL halves them, and missing names do the rest |
| `ls -l` of 10,000 files | 60,135 | 30,061 | The root's ACL |
| 3,000 small files, cold; warm | 21,184; 18,066 | 18,090; 15,108 | The root's ACL |
| 5,000 opens of 20 files | 20,173 | 15,159 | The root's ACL |
| `find` in 100 directories, warm | 611 | 407 | Listings |
| 1,000 creations | 7,019 | 6,016 | The root's ACL |

These changes leave the requests as they are. Each pair ran one after the other on 3 shared cores, at a load average of 60 to 150.

| Change | Row | Without, ms | With, ms |
|---|---|---|---|
| Prefetch in a scan | `du` of 10,000 cold files | 4,454, 4,631 | 2,302, 2,652 |
| The same | `git status`, cold | 330, and 232 in da295f6 | 284: no gain shown |
| The cached check for path locks | 1,000 `flock` pairs | 2,567, and 1,652 in da295f6 | 695 |
| A caller's `/proc` files stay open | 5,000 appends | 578, and 632 in da295f6 | 420 |

Only the failed `stat`s are faster than bindfs, at 173 ms against 1,074 ms. In one run, Python took 2.4 times as long as on bindfs when cold and 1.5 times when warm,
and the small files 2.0 and 1.7 times.

## The root's ACL

Linux never caches the ACL of a FUSE root inode, which it creates before `INIT`.

| Option | Result | Chosen |
|---|---|---|
| Answer `ENOSYS` | Disables all extended attributes, and so ACLs | No |
| Report the root without group bits, for which Linux skips the ACL | `stat` would show that mode | No |
| Mount a disconnected directory, whose root in the mount table would be `/` | `open_by_handle_at` always reconnects a directory | No |
| Serve the source as a subdirectory of an empty root, and mount only that | The mount table shows its name. Path locks strip it, and the helper accepts the repeated call that `mount -a` now makes | Yes |

A client of da295f6 puts the mount table's root into a path's names. With its `run` and its Python package, a path whose directory was missing then had a second
holder in 15 of 24 pairs of client, holder and mount point, and a file linked under an old holder's lock in 1 of 4. No value of the mount's attributes cancels that component, and further names
in new clients would not join two old ones. So the daemon removes it from each name, after which all 28 conflict. Such a client could then not
examine the listed names, and took each older path lock for a hard link to its file. So the daemon also inserts the component into that client's listings. It cannot if its node
has mounts of both forms, or of different subdirectories, in one lockspace. The false conflict remains there.

The first version opened `/dev/fuse` inside the temporary mount namespace, which kept a copy of the mount of `/dev` alive.

## How long the kernel may cache

The aim was to cache entries and attributes for as long as their lock is held.

| Option | Problem |
|---|---|
| No timeout, with the page guard and the daemon as revokers | If all three processes are killed or frozen, nobody revokes. `read` and `fstat` of an open file would then be stale without limit, where now only a mapping is |
| No timeout for entries, gated by the directory's attributes | Safe, but an expired file then costs a `GETATTR` instead of a `LOOKUP`, and either drops the cached ACL |
| The rest of the lease, 4.4 to 5.4 s | Helps only a file that is used again after 1 to 5 s. A killed mount, and each deadlock that ends by expiry, would block other nodes five times as long |
| No timeout for closed files, whose paths the directories' attributes gate | `fstat` of an `O_PATH` descriptor sends no request, and after `umount -f` no notification is accepted |

The third was built for **stable** files, which have not changed for 10 s and so rarely meet such a deadlock. Directories keep 1 s. The daemon needs no table of the cached nodes: it reads the
latest expiry from the mount's record file, which outlasts both processes, and waits the full 4 s if it cannot. It opens no file of another user, so only a mount by root has long timeouts.
With `-file-age 10s`, the warm rows send these requests: Python 1,519 instead of 1,921, `git status` 275 instead of 785, and the small files 12,070 instead of 15,076. A warm `du` took 112 ms, and 280 ms on bindfs.
A launch that is repeated after more than 4 s gains nothing. Without the daemon's longer wait, `TestCacheOfFailedMount/killed` finds outdated attributes.

## Missing names

Expiring a negative entry needs the kernel's lock of the directory. A local creation holds that while it waits for the directory's `meta` lock, so a revocation
that waited for the notification would stall other nodes until the timeout whenever two of them create files. A path walk checks the directory's permission
before each entry, so the revocation only invalidates those attributes, and their next request waits for the notifications.

A local call can still wait for the timeout: it must have the kernel's lock before the notification, and check the permission after the invalidation. To make
that rare, no name is cached for a call that creates one, or within 2 s of a conflict or a local change.

It was not rare enough. With a timeout of 1 s, four nodes that each `stat` a missing name and then create it had 165 of 1,400 calls over 0.8 s, against 6 in da295f6.
The mount cannot tell that permission check from one of a path walk, so missing names now last 0.1 s. That leaves 4 such calls, and the 10,000 failed `stat`s send 650 requests instead of 607.

## Listings

A kernel cache of listings was built (d494c21f) and removed. It saved a third of a warm `find`'s requests, and each repeated `opendir` on NFS. The kernel's own check compares the
modification time, which `rsync -a` and `tar` restore, so a revocation dropped the pages once each receiver of a reply had added it. One of 1,800 races showed a stale listing. I first guessed at a
receiver that waits for a page lock, but 5,760 instrumented races had none. I then guessed at a preempted thread that only appears to sleep, and waited for that too (687e95ab). After thousands of clean races
it failed again under the race detector. The cause is unknown, and a wrong listing is worse than the requests. That commit's `TestCacheBesideReplyInTransit/listing` is the reproduction.

The figures of this page for Python, `find` and the repeated `ls -l` on NFS were measured with that cache. Without it, each repeated listing sends its `READDIR` requests again, and one `GETATTR` on NFS.
Python then sent 2,350 requests when cold and 1,940 when warm, in one run.

The test of a failed mount also found that da295f6 released its locks at once after `umount -f`, when the kernel refuses notifications and keeps its attributes.

## NFS

Requests of NFS 4.2 in `test/guest/nfs-semantics.sh`, one run each on Linux 6.1. They include the mount's probe, one in each second.

| Access | Plain NFS | da295f6 | Now | Change |
|---|---|---|---|---|
| `ls -l` of 200 files, first | 10 | 665 | 425 | One fetch for both locks |
| The same after 8 s | 202 | 107 | 3 | Trusted attributes and ACLs, cached listing |
| Read 200 files, first | 607 | 1,388 | 1,021 | One fetch, and none after a read |
| The same after 8 s | 203 | 611 | 4 | Deferred opens |
| Write 2 MiB in 4 KiB calls | 14 | 1,045 | 527 | The size is kept under EX |
| Create 50 files | 102 | 355 | 304 | One fetch |

A new file's attributes are no longer fetched after its grants, so 50 creations now send 253 requests. Since the kernel asks for listings with attributes, a first `ls -l` sends 9 `READDIR`
instead of 2, of 432 requests. I have not found why.

A first access still costs a `GETATTR` and a `GETACL` for each file. The lookup that finds the inode number precedes the lock, and a first grant does not say
whether a writer has had the lock since. Buffered writes need a fence that stops the machine, and were not built.

Directories are not trusted, so that a file that another program adds on the server appears as on plain NFS. A deferred open is completed before the file's
mode or name can change. It is deferred only for credentials for which the server has allowed one.

## flock

Each `flock` queried the holders of three path names. Holding those names in the lock cache would fail the try-lock of a path, and a lock that says "no path locks exist"
needs every client to take it. But a path lock that is granted while the file is at its path includes the file's flock resource. So one check without holders stays valid while the
locks that a rename or a link needs are held, and that is cached.

The advisory lock itself is not cached. An idle one would appear in `loftlock locks`, and block others while its mount is frozen.

## Scans

Prefetching a whole directory after a few lookups would multiply the locks of tasks that each read 5 of 1,000 frames. So the mount prefetches only after four
lookups that are consecutive in the order of the listing, the names or the inode numbers, and then at most twice as many files as the scan has visited, or 16.
On NFS eight threads also fetch the attributes and ACLs of those files. Over a model of a client with 1 ms of latency, a first read of 1,000 files then took 1.6 times as long as
on the source instead of 1.9 times, in one loaded run each. A repetition after 5 s took 0.36 times as long, with 13 calls instead of 1,012.

A thread that has visited half of its previous directory gets the locks of the next one at its first lookup. With 30 ms to the servers, a cold `git status` of 25 directories then took 6.7 s instead of 10.6 s.

`READDIRPLUS` for every listing would lock each file for `find`. So a listing carries attributes only if its thread has looked up half of the files of its previous one. Its first file gets
none, and shows whether the scan continues. `du` of 100 directories then sends 820 requests instead of 10,624, and `ls -l` of 10,000 files 21,598 instead of 30,040. The rest are the
two `GETXATTR` of each file. `find` and `glob` send 0 and 2 more. The kernel asks only for the first part of a listing unless lookups come between, so `du` gains little in one large directory.

The receiver of such a reply waits for a concurrent lookup of a listed name, and a revocation waits until the receiver has created the inode. If that lookup waited for the directory's lock, two nodes could
deadlock. So a listing carries nothing while a lookup is unanswered, and a later lookup of a reported name needs no lock. That rules out NFS.

## Times

The load average was 120 to 300, and cost the mount more than bindfs, since more processes take part in a call. Two runs of each binary, in milliseconds. "Before" lacks shared directories, long timeouts,
listings with attributes and the changes to creations.

| Row | Before | bindfs beside it | After | bindfs beside it |
|---|---|---|---|---|
| `du`, cold; warm | 2,436; 998 | 469; 396 | 1,501; 408 | 664; 489 |
| `ls -l`, cold | 3,361 | 1,042 | 2,340 | 1,988 |
| Python; small files, cold | 949; 2,227 | 272; 491 | 705; 1,665 | 264; 397 |
| `find`; `git status`, cold | 192; 220 | 46; 30 | 174; 275 | 60; 35 |
| Create; `stat`; unlink | 1,620; 91; 1,270 | 393; 5; 74 | 1,243; 7; 545 | 221; 4; 89 |
| Create on 4 nodes in one directory | 5,422 | 196 | 483 | 116 |
| `stat` of another node's new files | 1,098 | 35 | 459 | 25 |
| `tar`; `rsync` | 3,245; 8,826 | 184; 3,244 | 1,643; 7,213 | 179; 1,072 |

Most rows remain slower than bindfs. A warm `du` needs no lock, so the 3.7 times by which a cold one is slower bound the gain of one lock for a directory's files there.

## A remote site

A worker with 30 ms to the servers, through delaying proxies. Times are milliseconds, one run each. The second column has a later tree, with two access locks for each directory.

| Row | Before | All files at the first lookup, the open lock with the lookup, and the subdirectories' watches | And their access locks |
|---|---|---|---|
| 500 files in order, in 5 directories | 3,145 | 1,394 | 962 |
| 200 of them in a random order | 9,549 | 1,370 | 940 |
| Python, 200 modules in 100 directories | 31,038 | 12,372 | 6,416 |
| `find` in 100 directories | 6,253 | 4,118 | 458 |

The configured site selects this. A measured latency would also have selected it on an overloaded node of the primary site, where it multiplies the locks of a task that reads few files.

## Creations

| Change | Gain |
|---|---|
| The reply is cacheable if the directory's grant has lasted since the creation | A following `stat`, `chmod` or rename needs no lookup. 1,000 creations: 5,017 requests instead of 6,019 |
| No other node can have opened such a file, so its first write skips the try-lock of the size barrier | `tar` of 500 files: 2,116 lock operations instead of 3,114 |
| The removal of a small file queries its path locks afterwards, if the source has ample space | One round trip less. Without that condition, a test of a full source failed |

Requesting the locks of the next inode numbers would hide a creation's one wait. It was not built, since those may be other nodes' files.

## Memory

A file that has been read has 3.7 KiB of live heap: 1.1 KiB for its node, and about 600 bytes for each of four locks. The garbage collector doubled that. A constant for each file would not bound long names
or directories, so the limit follows the live heap of the last collection, and the runtime's memory limit bounds the garbage. 1 KiB for a file needs one lock for a directory's files.

With the defaults, 208,000 files stayed cached in 941 MiB, or 4.6 KiB each. With a limit of 128 MiB, 30,000 files peaked at 82 MiB. The first version of the budget omitted the runtime's stacks and
metadata, and kept the collector running at that limit. The larger default also exposed two timeouts. A stop searched all nodes for each 1,024 revocations, and a successor could not restore 208,000 files within 10 s
on the loaded machine. A handover now evicts down to 32,768 files first, while calls continue. It took 42 s in all, and the stop of the trimmed cache 2.6 s.


## Wake-ups

In a virtual machine, a request cost 55 to 90 µs of which its handler took about 10. The rest was the wake-up of a worker, and of the caller. The figures are microseconds for one call, on tmpfs
and 4 cores that other work shared: the median and range of three runs, with the variants in turn. Differences below a fifth mean nothing.

| Change | Row | Without | With | Kept |
|---|---|---|---|---|
| The worker that has replied polls the device for 100 µs | Open, read and close | 160 (159–162) | 110 (110–126) | Yes |
| | A write of 4 KiB | 81 (81–87) | 55 (55–63) | |
| | A first read | 597 (520–635) | 333 (322–444) | |
| For 40 µs | The same three | | 112; 58; 412 | No |
| For 100 µs, beside four busy loops | Open; write; create, of five runs | 171; 69; 1,675 | 195; 59; 1,376 | |
| No goroutine for a wait's signal, or for an idle size synchronization | A `flock` pair; an `fcntl` pair | 510; 559 | 409; 459 | Yes |
| A rename's queries in one write, and empty dumps answered in the daemon's loop | Rename, 863 in da295f6 | 1,507 (1,271–2,105) | 1,344 (1,223–1,398) | Yes |
| One refresh of a rename's directory, and no `/proc` read in its lookup | Rename, 664 in da295f6 | 1,344, in the run above | 781 (639–902), and 633 with polling | Yes |
| Access locks for the subdirectories that a scan lists | A cold `find` in ms, four runs | 68 to 115 | 49 to 67 | Yes |
| `nanosleep` for the first polls of a caller, since the runtime's timer takes 1 ms | Appends of 4 nodes; unlinks of 4 nodes | 1,725; 659 | 2,336; 657 | No |

I had taken the four queries for the cause of the slow rename. Most of it was the mount's own `stat` of the directory, which ran once for each of the two names.

Polling first made a rename slower, 1,794 instead of 1,344. The worker now often has a request before its caller sleeps, so `/proc/PID/syscall` said "running", and the pause of 20 µs before the next read took 1 ms.
While a worker polls, the device wakes no other. So it stops after three misses, for up to 1,024 replies: on busy cores the caller waits for the poller's processor.

The rows with several nodes have a flat profile. They wait for round trips, of which an append beside three other writers needs 13 lock operations.

## Replacing a large cache

Replacing a mount with 80,000 cached files took 22.9 s, and with 120,000 it failed on loaded cores with 17,185 unfinished revocations. The eviction counted only the revocations that had begun, so it ran ahead of them.
And each dropped its file's pages on a locked thread, a thousand of which handed the mount's mutex to each other with two futex calls. With a window of 1,024 nodes, and a direct notification for a closed file, it takes 4.2 s.

The live heap of a file that has been read is 3.4 KiB: 1,040 bytes for the node, 800 for four cache entries, 560 for the replay's records, 620 for the locks and their callbacks, and the rest in small pieces. No part is worth
a change of its own.

## The end of a file on NFS

The check for a read error, which reads again after a short count, sent a second `READ` for each file whose size is no multiple of a page. A read that ends at the size of a trusted file now needs none.
