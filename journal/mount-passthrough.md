# Reads and mappings from the source's cache

**Problem.** The mount cached a coherent source's data a second time. That lost data in three ways: a direct read into a mapping whose page the kernel or the mount
then dropped, the same through io_uring, and dirty pages at a crash of the mount. It also made a cold read 13 to 20 times as slow as the source on a loaded machine.

| Option | Result | Chosen |
|---|---|---|
| Pass everything through, with locks from open to close | A reader blocks each writer on another node. Not built | No |
| Pass everything through without locks | Appends and long writes interleave, and writes continue during a suspension. Not built | No |
| Pass only read-only files through | The kernel requires one mode for all open files of an inode, and the lost data is in writable mappings | No |
| Pass all mappings and read-only files through, and keep writes as requests with `FOPEN_DIRECT_IO` | The three losses end | Yes |

## Why it is off by default

Such a store takes no lock. Another node that still caches pages would show old data, and undo the store with its writeback. So all mounts of a source must agree, which the
declaration of the lockspace enforces, also against da295f6. As a default, it would refuse a user's mount or an older kernel, depending on which mount started first.
Agreement for each file would need a lock for as long as a mapping exists, and the mount does not learn when one ends.

Under `lease` fencing nothing stops the stores of a node that has lost its locks, so the mount refuses to start. Under `agent` fencing, a daemon replaces a fence
only if no process has a file of the mount mapped.

## What the tests found

| Finding | Found by | Now |
|---|---|---|
| A splice from a file with `FOPEN_DIRECT_IO` still uses FUSE's page cache on Linux 7.3. No store would invalidate those pages | The model test, in its first seed, since the mount already refused such reads | `EINVAL`, after which most programs use `read`. Dropping the pages after the reply would leave a race. The model allows that one error |
| A store changes the source's times without a request | Reading | `fsync` and `close` take the write lock if the change time differs. `msync` sends no request, so up to 1 s remains |
| A mapping does not keep FUSE's open file, so its `flock` ends at the last `close` | `TestPassthroughLimit` | Open. `/proc` does not show from which open file a mapping came |
| A successor with the option gave an unclear error beside da295f6, which ignores unknown settings | A manual upgrade | The state says whether the option is on |
| Opens fail with `EIO` if the source is the tests' go-fuse loopback. bindfs and overlayfs work | The package's tests with the option forced on | Not examined |

The model test ran 150 seeds of each of nine workloads, 162,000 calls, without a violation.

## Gain

`go test ./test/mountspeed -run '^$' -bench Workloads -benchtime 3x -targets bare,mount -warm-delay 0s -mount-flags --passthrough`, on 3 shared cores at a load average of 370 to 540.
The ratios are to the bare source in the same run, for two runs. Only the counts are reliable.

| Row | Requests without | With | Ratio without | With |
|---|---|---|---|---|
| Playback, cold | 446 | 46 | 16, 13 | 1.3, 1.0 |
| Playback, warm | 32 | 32 | 5.6, 7.3 | 1.0, 0.8 |
| Tiles, cold | 1,501 | 11 | 20, 19 | 1.5, 2.0 |
| Tiles, warm | 3 | 3 | 3.4, 5.8 | 0.9, 2.2 |
| 5,000 opens and reads of 20 files | 15,109 | 24,977 | 22, 9 | 26, 14 |
| Writes of 4 KiB; SQLite | 12,816; 6,865 | The same | 10, 12; 43, 42 | 10, 12; 29, 30 |

The repeated opens are the cost. From reading, each passed read invalidates the access time, so the next `fstat` sends a request, and the next open one for the ACL.

## Related work that was not kept

- Without FUSE pages, an append needs no refresh lock. Omitting it cut 1,000 appends of four nodes from 14,880 lock operations to 12,540 and 12,860, with no gain in time.
  The size barrier is the rest, and the offset after an append, `copy_file_range` and locks at `SEEK_END` still need it.
- Buffered writes on NFS were not built. `agent` fencing covers a dead node, but not a killed mount, whose I/O locks are released after 1 s while its NFS client may still have dirty pages.
  The daemon would have to flush them first.
