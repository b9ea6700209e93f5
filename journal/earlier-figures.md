# Earlier figures

These were in the manual until [performance.md](../docs/performance.md) was measured again. Most are from 23c630f. The sections on simulated nodes, sets, shard backups,
1,000 daemons and 2,000 nodes are from commits between da295f6 and 0d8a3a3d.

[benchmarks.md](../docs/benchmarks.md) defines the scenarios and the echo floor. Every `loftlock bench` figure is from real processes,
the public client, TLS and a history without a violation. A range covers three runs.

Except in [the last section](#on-separate-machines), all daemons and clients share one virtual machine with 32 AMD EPYC
vCPUs. Its host has other tenants. *Steal* is the time that the vCPUs waited for the host, relative to the CPU time used.

## Studio load

```sh
loftlock bench --nodes 96 --resources 3000000 --memory-cap 150MB --names mixed --duration 11s --echo-duration 2s
```

This is the studio's rate of 250,000 operations a second, on a twentieth of its resources.

| | Default | `--allow-delegation` |
|---|---|---|
| Non-conflicting acquire, p50 | 0.48–0.50 ms | 0.44–0.45 ms |
| p99 | 1.7–1.9 ms | 2.6–2.9 ms |
| p99.9 | 4.4–4.7 ms | 5.9–6.4 ms |
| Echo floor, p99 | 1.0–1.1 ms | 0.9–1.0 ms |
| Release to next grant, p99 | 1.7–2.0 ms | 2.4–3.2 ms |
| Writing an asset that every node holds, p99 | 11–16 ms | 23–24 ms |
| Acquires that need no network | 46–47% | 57–58% |
| Cores of all daemons | 15.4–15.7 | 15.6–15.7 |

This load also writes its shared files, so delegation lowers the median and raises the tail.

An idle daemon of this cluster has 28 to 30 MB resident. In an idle cluster of eight on a busy machine, a member uses 0.1
to 0.3% of a core, and the busiest one 0.5 to 0.7%, by `/proc/PID/task/*/schedstat` over three periods of 30 s.

## Saturation

```sh
loftlock bench --nodes 16 --resources 1000000 --rate 0 --warmup 1500ms --duration 2s --names SHAPE
```

| Names | Million operations a second, on 14 daemon cores |
|---|---|
| `frames` | 3.0–4.0 |
| `mixed` | 2.5–3.2 |

`--allow-delegation` costs this load about 15% of its operations for each CPU second, measured with 4 nodes on 3 shared cores.

In `go test ./test -run '^$' -bench HotResource -benchtime 50x`, eight nodes pipeline PR on one resource while a ninth takes EX
20 times a second. They get 0.9–1.2 million grants a second, and the writer's median wait is 1.6–2.1 ms. With delegation the
figures are 1.9–2.3 million and 2.6–3.0 ms. All runs of this section had 11 to 16% steal.

## Other lock services

`benchmarks/peers/run.sh -warmup 400ms -duration 1s` gives each system 4 cores, and 8 clients with 128 try-locks in flight
each, on a million names. Without delegation, three quarters of Loftlock's operations have a remote master.
[Its README](../benchmarks/peers/README.md) has the method and where semantics differ. The first three columns are
thousands of operations a second.

| | Exclusive, uniform | Zipf, 95% shared | Zipf, all shared | Exclusive p99 at 250,000 a second |
|---|---|---|---|---|
| Loftlock, 4 nodes | 1,413–1,841 | 1,706–1,949 | 1,750–1,911 | 1.0–1.1 ms |
| With `AllowDelegation` | 1,565–1,822 | 1,447–1,716 | 2,302–2,737 | 0.9–1.8 ms |
| With `lockcache` too | | | 1,606–1,666 | |
| Valkey 9, 4 shards | 1,380–1,420 | 1,547–2,005 | 1,643–1,808 | 0.6–0.9 ms |
| Valkey 9, on one core | 682–695 | 766–786 | 828–878 | 0.9–1.1 ms |
| PostgreSQL 18 advisory locks | 1,069–1,183 | 1,096–1,239 | 1,114–1,314 | 0.9–1.2 ms |
| etcd 3.4 | 9–10 | 9–12 | 11–14 | Not sustained |

Sharded Valkey has the lower p99, and has reached 1,725 in the first column in another series. Delegation gains only if the load
only reads: with 5% exclusive requests, 35% of the operations still go to a remote master. `lockcache` gains only if the names fit its 65,536
locks. With `-names 50000 -warmup 1s` it serves 30 to 33 million a second from the clients' 8 cores, and sharded Valkey 1.7 to 2.3 million.

## The cost of delegation

`go test ./test -run '^$' -bench Revocation -benchtime 100x` times an EX request for a resource that 95 other nodes have read.

| The readers | p50 | p99 |
|---|---|---|
| Have released their locks | 0.20–0.23 ms | 0.4–1.1 ms |
| Have released them, and are delegates | 2.4–3.1 ms | 4.7–7.5 ms |
| Hold PR until they are notified | 2.6–3.0 ms | 4.8–6.5 ms |
| Hold PR until they are notified, as delegates | 6.5–7.8 ms | 10.6–11.9 ms |

A stalled delegate delays a writer for the whole stall, even if it holds no lock. A delegated resource takes about 200 bytes of lock memory.

The figures with delegation in the other sections are from a version that delegated whole groups. `studio` on 12 nodes has 64–65% local grants in
its first 10 s, where that version has 66–68%. At a high rate the engine takes 13% more CPU time than that version's.

## One job on 2,000 simulated nodes

`go test ./internal/engine -v -run 'WideJob|LostWorkers|InBatches' -fleet-size 2000 -timeout 1h` runs 400 servers and 1,600 workers 30 ms away in
virtual time, at 10 µs a packet. Each node reads 100 files a second with `AllowDelegation`, each once, and 50 files a second are created beside them.

| | |
|---|---|
| Local reads, in 20 s from a cold start | 93% |
| Creation, p50 and p99 | 30 and 51 ms |
| Longest write of the file that all nodes read | 84 ms |
| Longest write of an unread frame, with 40% or all of the workers lost, or in churn | 30 ms |
| Without delegation, 50 CW and 50 PR requests a second on one directory: p50 and p99 | 60 and 110 ms |

## Failures

```sh
loftlock bench --scenario heavy-master --nodes 16 --resources 10000000 --warmup 1s --duration 3s
loftlock bench --scenario stalls --nodes 16 --resources 1000000 --rate 40000 --names mixed --duration 18s
```

| | Default | `--allow-delegation` |
|---|---|---|
| A master of 3 million resources dies: service is back after the fence in | 0.65–0.77 s | 0.65–0.77 s |
| Other groups' p99 before that | 0.7–1.1 ms | 0.4–0.5 ms |
| Other groups' p99 during the recovery | 6.7–25 ms | 1.6–2.7 ms |
| Nodes stall for up to 3 s: p99 on the other nodes | 1.0–1.5 s | 0.4–0.9 s |
| p99.9 on the other nodes | 2.7–2.8 s | 2.5–2.7 s |
| p99.9 on the worst node | 3.0 s | 3.0 s |
| Playback frames whose locks take over 42 ms | 3.4–4.9% | 2.6–3.2% |

One run of each had about 30% steal, and `stalls` ran beside three other clusters.

## Memory

`loftlock bench --scenario footprint --nodes 4 --resources 2500000 --names SHAPE` gives the resident bytes of a resource with
one lock, all copies together. Each figure is from one run.

| Names | Bytes | Names | Bytes |
|---|---|---|---|
| `inodes` | 78 | `hashes` | 137 |
| `versions`, `color-spaces` | 78–79 | `source-trees` | 136 |
| `frames` | 80 | `one-directory` | 152 |
| `tiles` | 87 | `opaque` | 150 |
| `temporary`, `gfs2` | 104 | `small-directories` | 167 |
| `mixed` | 107 | `ocfs2` | 176 |
| `uuids` | 116 | `flat` | 257 |
| `shared-directories` | 114 | `binary` | 156 |

`studio` has two holders for each resource, which then takes about 145 bytes with `frames` and 200 with `mixed`. Its nodes are
unequal, so caps of 240 bytes a resource are too small for `mixed`: with `--nodes 32 --resources 8000000 --memory-cap 60MB`,
a node reaches the limit for its own clients' locks.

## Remastering

| Command, after `loftlock bench` | Result |
|---|---|
| The [studio load](#studio-load) | 765–851 migrations a second, from 2 s after its start. Of 64 moved hot shots, 55–56 become 90% local, in a median of 0.5–1.1 s. The highest node masters 1.20–1.22 times the mean. Beside `--set remastering.disabled=true`, p99 is 0.83–0.93 times as high, and the daemons' CPU time 0.89–0.91 times |
| `--names mixed --resources 60000000 --warmup 15s` on 96 [machines](#on-separate-machines), one run | 443 migrations a second. Of 240 moved shots, 209 become local, in a median of 0.7 s. The highest node masters 1.12 times the mean |
| `--scenario shared-tree --names small-directories --resources 100000 --rate 50000 --warmup 15s` on those machines, two runs | 2–4 migrations a second. The daemons' CPU time is 1.00–1.02 times that without remastering, and p99 0.95–1.09 times |
| `--scenario stale-reports --nodes 12 --names mixed --duration 60s`, beside a cluster with `--set remastering.disabled=true` | 55–65 migrations a second, falling to 30–36. Local grants are 47–49% against 6–11%, p99 is 0.92–0.94 times as high, and the daemons' CPU time 0.73–0.77 times |
| `--nodes 8 --resources 9000000 --names one-directory --duration 8s` | With three million files in one directory, the highest node masters 1.24 times the mean at the start, and 1.13 and 1.19 at the end of two runs |
| `--scenario heavy-master --nodes 12 --resources 1500000 --failure none --duration 20s` | A node that masters 4.8 times the mean is at 1.25 after 10.0–10.5 s |

## Interfaces

Each figure is one uncontended lock and its release.

| Interface | Time | Command |
|---|---|---|
| Go, synchronous | 69–93 µs | `go test -run '^$' -bench . .`, against a process that grants everything |
| The same two round trips on a bare `net.Conn` | 86–100 µs | |
| Go, 256 goroutines | 3.2–3.6 µs | |
| Go, 1,024 requests in flight | 0.47–0.55 µs | |
| Embedded node as the master, 100 files | 3.8–4.2 µs | `go test -run '^$' -bench . ./embedded` |
| The same, 100,000 files | 4.4–4.9 µs | |
| `lockcache` hit with `Entry.Pin` | 80–102 ns | `go test -run '^$' -bench . ./lockcache` |
| With `Cache.Pin`, by name | 121–163 ns | |
| Of either, reading the clock for the lease check | 63–77 ns | |
| Python `Lock`, local master | 249–319 µs | `python3 benchmark.py` in `clients/python` |
| The same on a bare socket | 164–177 µs | |
| Python `Lock`, remote master | 482–594 µs | |
| Python `AsyncLock` | 420–452 µs | |
| Python `FileLock` of an existing file | 574–723 µs | |

The ten million locks of a closed connection are released in 4.4–4.8 s: `go test ./test -run TenMillion -overload -v`.

`run` and the mount have been timed only on a loaded machine; see [journal/interface-costs.md](interface-costs.md) and [journal/mount-speed.md](mount-speed.md).

### Sets

Each figure is the time until the grant, on a server and on a worker, whose masters are all remote. Four daemons and the client shared three cores of a busy
32-core AMD EPYC machine. `go test -run '^$' -bench LockAll . ./pathlock` gives the Go rows. Those of `run` are for the whole command, with its start and release.

| Members | Interface | 2 | 2,000 | 100,000 |
|---|---|---|---|---|
| Opaque names | Go | 0.1–0.2 ms | 4.3–4.8 ms | 0.23–0.25 s |
| | Python | 0.2–1.0 ms | 11–17 ms | 0.63–0.78 s |
| | `run` | 33–37 ms | 56–70 ms | 0.55–0.72 s |
| Local files, missing or existing | Go | 0.7–1.3 ms | 42–53 ms | 1.9–2.7 s |
| | Python | 1.4–3.8 ms | 60–93 ms | 4.2–6.1 s |
| | `run` | 33–44 ms | 130–240 ms | 3.0–6.6 s |
| Missing files on a server's mount | Go; Python | | 130–200 ms; 80–180 ms | |
| Existing files there | Go; Python | | 200–860 ms; 110–420 ms | |

## On separate machines

Each node is a virtual machine with 2 vCPUs, a 1.5 GB cap and `lease` fencing. The network is a user-space tunnel on the
same vCPUs, with a round trip of 2 ms or more, and processor speeds differ by up to a factor of 2. So compare latencies only with the
floor. Each column is one run, and times without a unit are milliseconds. [benchmarks.md](../docs/benchmarks.md#separate-machines) has the other flags.

```sh
loftlock bench --scenario SCENARIO --names mixed --nodes 96 --resources 60000000 --duration 30s --start-time T --index K
```

The 96 machines hold 120 million locks, at 242,000 to 249,000 operations a second. No request was refused.
*Delegated* is the run on its left with `--allow-delegation`.

### Without a failure

`studio` ran with `--warmup 15s`, and `job-launch` with `--warmup 10s --duration 20s`.

| | `studio` | Its echo floor | `job-launch` | Delegated |
|---|---|---|---|---|
| Non-conflicting acquire, p50 | 1.5 | 1.5 | 6.7 | 0.21 |
| p99 | 8.0 | 7.4 | 48 | 18 |
| p99.9 | 14 | 13 | 65 | 39 |
| Worst node, p99 | 15 | | 69 | 26 |
| Local; remote; first use, p99 | 3.6; 8.9; 11 | 2.6; 8.1; 9.9 | 21; 49; 32 | 3.1; 39; 11 |
| Conflicting acquire, p99 | 22 | | 143 | 58 |
| Writing an asset that every node holds, p99 | 31 | | 26 | 31 |
| Acquires that need no network | 44% | | 7% | 84% |
| Playback frames whose locks take over 42 ms | None | | 0.18% | Under 0.01% |
| Moved shots that became local | 92% | | 13% | 14% |
| Highest node's memory, of its cap | 13% | | 13% | 13% |
| Mastered bytes at the end, highest node over the mean | 1.13 | | 1.11 | 1.10 |
| Cores of all daemons | 13.8 | 9.2 | 9.0 | 7.4 |

In this and two more `studio` runs, the p99 was 1.04 to 1.08 times the floor's, and a moved shot became local in a median of 0.76 to 0.96 s.

### With a failure

In `heavy-master`, the daemon that masters 3 million resources gets SIGKILL or SIGSTOP after 10 s. In `stalls`, the node that was
paused during the kill was the coordinator. All ran with `--warmup 5s`.

| | Killed | Frozen, `--lock-ancestors` | Delegated | `stalls` |
|---|---|---|---|---|
| Non-conflicting acquire on a running node, p50 | 1.8 | 3.4 | 0.57 | 1.8 |
| p99 | 14 | 39 | 7.4 | 21 |
| p99.9 | 38 | 58 | 17 | 1,980 |
| Echo floor, p99 | 11 | | | |
| Worst node, p99 | 54 | 70 | 16 | 2,751 |
| Conflicting acquire, p99 | 5,369 | 5,167 | 5,235 | 6,912 |
| Other groups' p99 before; during the recovery | 17; 24 | 31; 27 | 5.0; 4.1 | |
| Requests while a node was silent or being rebuilt | 569,807 | 1,026,392 | 1,041,386 | 1,335,025 |
| Of those, waited over 1.5 s for a lock of that node | 157 | 40 | 33 | 833 |
| Waited as long behind such a request | 1,609 | 192 | 193 | 7,222 |
| Waited as long for another reason | 52 | 21 | 70 | 3,627 |
| From the failure to the fence | 5.7 s | 5.8 s | 5.9 s | 7.2 s |
| Longest wait of a delayed request after the fence | 0.58 s | 0.08 s | 0.13 s | 2.9 s |
| From the fence until all groups are rebuilt | 3.0 s | 3.3 s | 3.3 s | 3.0 s |
| Playback frames whose locks take over 42 ms | 0.19% | 0.29% | 0.06% | 1.0% |
| Moved shots that became local | 95% | 43% | 49% | 92% |
| Highest node's memory, of its cap | 21% | 21% | 21% | 13% |
| Mastered bytes after the recovery, highest node over the mean | 1.10 | 1.10 | 1.10 | 1.11 |

Without delegation, locks on ancestors are slow even before the failure, with a p99 of 43 ms.

### With shard backups

This release ran the same load once on 48 machines with two nodes each. Non-conflicting acquires had a p50 of 1.7 ms and a p99 of 26 ms, which is 2.2 times the
echo floor and misses the target of 1.1. A first use took 6.0 ms at the median, against a floor of 3.6 ms. In `rack-loss`, 24 servers froze: 1.4% of the survivors'
non-conflicting requests waited over 1.5 s, and none was refused. [The journal](time-breakdown-shard-backups.md) has each phase.

### Restarting a daemon

In each of two `studio` runs, one daemon got SIGKILL and another SIGTERM, and each was started again at once. No lock was lost and no node was fenced.
The replays, of 761,000 or 869,000 locks, took 4.0 to 10.8 s. Over a whole run, the non-conflicting p99.9 was 3.7 to 6.2 s, and the conflicting p99 5.8 to 11 s.

### 500 machines

Each machine had the studio's load: in all, 312 million resources and 1.3 million operations a second.

| Scenario | Result |
|---|---|
| `job-launch` with `mixed` | No request was refused, and no node passed 14% of its cap. Non-conflicting acquires had a p50 of 19 ms and a p99 of 0.67 s. But 36% of all acquires met a conflict, and those had a p50 of 3.6 s and a p99 of 4.3 s |
| `heavy-master` with `frames`, frozen | Non-conflicting acquires had a p50 of 1.5 ms, a p99 of 55 ms and a p99.9 of 0.23 s. After the fence, no request waited over 2.1 s, and all groups were rebuilt in 3.7 s. No node passed 21% of its cap |

An idle daemon of that cluster has up to 43 MB resident.

## 2,000 nodes in two sites

These runs had no shard backups. 400 servers in 10 racks, and 1,600 workers 30 ms away, share 234 virtual machines with 4 vCPUs. They hold 40 million locks on 20 million resources. Each column is one
run of the command in [benchmarks.md](../docs/benchmarks.md#daemons-that-bench-starts), with `--names mixed --memory-cap 256MiB --duration 60s`. No request was refused.

| | `fleet-loss`: 640 workers | `rack-loss`: 40 servers |
|---|---|---|
| `--rate` | 200,000 | 400,000 |
| All daemons serve after | 10.2 s | 9.4 s |
| Non-conflicting acquire on a server, p99: before; during the failure | 40; 47 ms | 57 ms; 2.8 s |
| On a worker | 143; 137 ms | 123 ms; 3.2 s |
| Delayed by 42 ms; by 1.5 s | 6.9%; none | 18%; 1.4% |
| From the failure to the last fence | 9.3 s | 8.3 s |
| Suspensions of healthy nodes | 30 | None |
| Cores of the coordinator; of all daemons | 0.22; 58 | 0.29; 85 |
| Highest lock memory | 124 MB | 124 MB |

A worker's median is its round trip. Nine tenths of the lock memory are the connections, of 28 KiB at each end.

## 1,000 daemons on one machine

200 servers and 800 workers share 32 vCPUs of an AMD EPYC. Each figure is from one run, and no node was suspended.

```sh
loftlock bench --scenario fleet-loss --nodes 1000 --workers 800 --racks 10 --resources 2000000 --rate 30000 --memory-cap 512MiB \
    --warmup 8s --duration 21s
```

| Figure | `fleet-loss` | `worker-churn`, for 30 s |
|---|---|---|
| All daemons serve after | 13 s | 14 s |
| Delayed by 42 ms; by 1.5 s | 5.3%; 0.03% | 13%; none |
| From a failure to its fence, at most | 13 s | 6.6 s |
| A replacement serves after, at most | | 1.3 s |
| Cores of the coordinator; of all daemons | 0.37; 17 | 0.43; 24 |

The machine is saturated for a moment at each change of the workers, which all its daemons apply. Without a load, a worker has at most 28 MiB
resident, the coordinator takes 14% of a core, and `status` takes 0.17 s. A load that saturates the machine for several seconds gets nodes [suspended](../docs/known-issues.md#long-waits).

## The coordinator of 2,000 members

Three real voters serve 397 servers and 1,600 workers over TLS on loopback. Those are mocks that renew at the real rate and have no lock engine. All share
3 vCPUs of a busy AMD EPYC. The ranges cover three runs, of which the first has the workers renew as they do for delegations.

```sh
go test ./internal/membership/runner -run '^$' -bench Coordinator -benchtime 1x   # -runner.delegation doubles the workers' renewals
```

| Phase | Time | Cores of the coordinator |
|---|---|---|
| All workers join | 4.5 to 7.8 s | 0.86 to 0.92 |
| Steady; with delegation | | 0.24; 0.32 |
| A worker is replaced every 2 s; with delegation | A join takes at most 0.4 s | 0.35 to 0.39; 0.44 |
| All workers exit, until the last is fenced in batches and removed | 9.7 to 10.2 s | 0.31 to 0.35 |

In one run on quieter cores, the coordinator took 0.15 when steady and 0.21 in churn. A real idle worker in that cluster had at most 30.4 MiB resident, or 28.2 MiB as the packaged executable.
Up to 10.1 MiB of that are not its program.
