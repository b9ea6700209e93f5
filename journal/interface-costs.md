# The cost of each interface

These runs were made while each interface was built, most of them on a loaded machine.

## Go client

The client alone, against a process that grants everything, with 130-byte names: `go test -run '^$' -bench . -cpu 4 .`
on a heavily loaded 32-vCPU AMD EPYC KVM guest, in four runs.

| Case | One lock and its release |
|---|---|
| One goroutine, two round trips | 88 to 131 µs, which is 0.6 to 1.1 times the same round trips on a bare `net.Conn` |
| 256 goroutines | 4.6 to 7.4 µs |
| Asynchronous, 1,024 in flight | 0.60 to 0.65 µs |

A synchronous call that overlaps no other request reads its own answer. It blocks its thread for up to 1 ms, and notices the
end of its context only after that.

A held lock takes 48 bytes of heap, or 79 with `OnBlocking`. `Valid` takes 82 to 98 ns.

## lockcache

`go test -run '^$' -bench . ./lockcache` on a loaded 32-vCPU AMD EPYC KVM guest, in three runs:

| One hit and its `Unpin` | Time |
|---|---|
| `Entry.Pin` | 98 to 105 ns |
| `Cache.Pin`, with a 130-byte name | 171 to 183 ns |
| Of either, reading the clock for the lease check | 80 to 90 ns |

## Embedded node

`go test -run '^$' -bench LocalMaster ./embedded` measures one goroutine and names of about 130 bytes. An operation is
one lock, conversion or release. A lock allocates 48 bytes; the other operations allocate nothing.

| Calls | Files in use | Time per operation |
|---|---|---|
| `Lock`, `Unlock` | 100 | 1.25 (1.14–1.68) µs |
| `Lock`, `UnlockAsync` | 100 | 1.08 (0.95–1.16) µs |
| `Lock`, `Unlock` | 100,000 | 1.54 (1.44–2.06) µs |
| `Lock`, `UnlockAsync` | 100,000 | 1.20 (1.16–1.29) µs |
| `Convert`, up and down | 1 | 0.85 (0.82–0.87) µs |

The times are the median and range of three runs on an idle 32-vCPU AMD EPYC KVM guest.

## Python client

`python3 benchmark.py` in `clients/python` starts a three-node cluster and Valkey, and times uncontended `with` blocks in one thread,
with a new lock object each time. The figures are microseconds for one block, the median and range of five alternating rounds with
`--duration 0.4`, with all processes on one core of a heavily loaded AMD EPYC guest, Python 3.13 and redis-py 7.4 without hiredis.

| Client | Microseconds, median | Range | Client's CPU microseconds |
|---|---|---|---|
| Bare socket | 57 | 50 to 327 | 23 |
| `Lock` | 119 | 113 to 653 | 82 |
| `Lock`, `confirm_release=False` | 176 | 98 to 849 | 83 |
| `Lock`, remote master | 397 | 251 to 1127 | 127 |
| `FileLock`, existing file | 544 | 336 to 764 | 271 |
| `AsyncLock` | 197 | 167 to 436 | 148 |
| `AsyncFileLock`, existing file | 626 | 405 to 2042 | 343 |
| redis-py, TCP | 212 | 181 to 1170 | 131 |
| redis-py, Unix socket | 179 | 142 to 310 | 108 |

A block is two round trips, as in redis-py, or one with `confirm_release=False`. An existing file has three names, and so takes four.
A remote master doubles the processes that each one wakes.

## `run`

`loftlock run FILE true` takes about five times as long as `flock FILE true`: 49 against 10 ms, as the medians of 300
interleaved runs on a heavily overloaded 32-vCPU AMD EPYC KVM guest. Most of it is starting the executable twice.

## Mount

```sh
go test ./internal/lockfs -run '^$' -bench Programs -benchtime 9x
```

This runs each program on an ext4 source, through bindfs with its default options, and through the mount, in turn. Each timed
run follows one that warms the caches, and no other node uses the files. The table has the medians of 9 runs in milliseconds.
They are from a 32-core AMD EPYC virtual machine with Linux 6.18 and a load average near 80, so compare only within a row.

| Program | Source | bindfs | Mount | Mount / bindfs |
|---|---|---|---|---|
| 100,000 `stat` calls from Python | 442 | 481 | 470 | 0.98 |
| `ls -l` of 2,000 files | 27 | 392 | 363 | 0.93 |
| `dd` reads 256 MiB in 4 KiB blocks | 112 | 368 | 108 | 0.29 |
| Python imports seven packages | 394 | 557 | 497 | 0.89 |
| `git status` of Go's `crypto` tree | 15 | 91 | 123 | 1.34 |
| OpenImageIO hashes 24 EXR frames | 2,756 | 3,388 | 2,818 | 0.83 |
| `dd` overwrites 256 MiB in 1 MiB blocks | 48 | 4,893 | 195 | 0.04 |
| `tar` unpacks Go's `net` tree, and `rm` removes it | 74 | 913 | 1,900 | 2.08 |

With 41 runs, the ratio was 1.03 for `ls -l` and 1.15 for `git status`. What the kernel has cached costs the same as on the
source. Each `open`, listing and extended attribute is a FUSE request, and the first use of a file also waits for its locks.
