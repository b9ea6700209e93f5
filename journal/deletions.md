# What three deletions cost

The event loop's direct mode, the TLS record layer and the client's own epoll sets each saved a few percent or a few
megabytes, and each duplicated a part of the Go runtime or library. The first got healthy nodes fenced
([lease-starvation.md](lease-starvation.md)).

Each deletion was compared with the code just before it. The 32-vCPU machine had a load average of 80 to 130, so the two
variants ran at the same time and shared the noise. The load was
`bench --scenario studio --nodes 4 --resources 100000 --duration 8s`, with `--rate 10400` and `--rate 0`, on three seeds.
Changes are in percent.

| Deleted | Daemon CPU at studio load | p99 at studio load | Saturated throughput |
|---|---|---|---|
| Direct mode, against de51638 | −8, −2, −10 | −5, −5, +36 | −6, −6, −3 |
| The record layer | +9, +4, +6 | 0, −4, +54 | −2, −1, −6 |
| The client's epoll sets | +2, +7, +2; the client's +7, +5, +2 | −2, +16, +2 | +4, +5, +14 |

The p99 column is noise: two builds with the same loop and transport differed by 65% on the third seed. Direct mode no longer saved
CPU at studio load once its yield had to wake a thread. The client's epoll sets came back later for another purpose, a synchronous
caller that reads its own answer.

| Resident memory | Own record layer | `crypto/tls` |
|---|---|---|
| Idle daemon among 96, median and largest, MiB | 17.8, 20.9 | 18.1, 23.1 |
| Accepted lock connection after traffic (`BenchmarkPeers`), kB | 8.5 | 23.9 |
| Dialed lock connection, kB | 5.8 | 19.8 |
| Membership connection, kB | 14.3 | 27.6; 68.9 with records of 16 KiB |

`crypto/tls` keeps a buffer for the largest record, so records have at most 3,500 bytes. It can be resumed after `EAGAIN`, so the
loop needs no knowledge of record boundaries. It never starts a key update, so a lock connection is replaced after 2³⁸ bytes.
At 984d985, without membership's poller too, an idle daemon among 96 had 20.1 MiB and the largest 24.6.

Leaving the lab code out of the packaged executable makes that 15.2 MB in place of 16.3, and adds the complete one to the package.
A flag that forbids the naive policies would have needed no second file, but would have left them linked.
