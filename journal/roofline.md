# Where the time goes

## Counts for one acquire

Wake-ups of sleeping processes dominate at studio load: each costs 30 to 60 µs on these virtual machines, against 0.6 µs
for the engine's work with warm caches and about 2 µs with cold ones (`BenchmarkLockUnlock`).

| Path | Messages | Wake-ups | Daemon system calls | Dependent cache misses, about | Measured p50, µs | Echo p50, µs |
|---|---|---|---|---|---|---|
| Local | 2 | 2 | 3 | 9 | 134–145 | |
| Remote | 4 | 4 | 9 | 9 | 282–309 | |
| First use through a third node | 5 | 5 | 12 | 13 | 372–405 | |
| The studio's mix of those | | | | | 200–217 | 158–179 |
| Conflicting | 4, and 2 each for the ticket, the notification, the release and the grant | up to 11 | up to 27 | | 688–753 | |

The counts are from the code, not from a trace: each daemon step is one wait, one read and one write. The echo has the
same messages and wake-ups, so no further one can be removed without changing what a lock promises.

## What remains above the floor

On 96 machines the daemon and the echo daemon had the same numbers of time slices and TCP segments, and the daemon 22 ms
more user time each second: about 8 µs for each wake-up, spread over a flat profile. That is code and data coming back
into a cache that the kernel and other processes have emptied.

Saturation, forwarding against redirecting, and sharding are measured in [request-path.md](request-path.md). An earlier
estimate here put five times the best peer's throughput out of reach by a factor of four,
and took the lock index's cache misses for negligible.
