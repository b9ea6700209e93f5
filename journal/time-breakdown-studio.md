# Where the time goes at studio load

**Question for separate machines.** On one 32-core machine, 96 daemons and their clients wait for each other's cores, so a phase's
tail says nothing about the protocol. With a machine for each node: are the machines busy or waiting in each phase of the full-size
`heavy-master` run, and which ones are last? The smallest cluster that answers this has 96 machines with 2 vCPUs.

## Method

One run of da295f6, with TLS and `lease` fencing. Node 96 masters 3.0 million resources and gets SIGKILL after 20 s.

```sh
loftlock bench --scenario heavy-master --names mixed --nodes 96 --resources 60000000 --warmup 10s --duration 40s \
    --preload-time 105s --start-time T --index K --clock-server HOST:7499 --echo-key-file KEY --output DIR
```

It held 120 million locks and ran 248,232 operations a second. The checker found no violation in 126 million grants, no request was
refused, and no node passed 21% of its cap. Each machine sampled `/proc/stat`, the daemon's and the client's CPU time and the daemon's
metrics about four times a second, so times are exact to about 0.3 s. The network is a user-space tunnel on the same vCPUs, with a round trip
of 2 to 3 ms. A fixed loop took between 0.49 and 1.74 times the median machine's time.

Two earlier runs are void, both through my schedule. Pinning 3 million resources takes a little over 80 s, and I had allowed 60 and 80 s.

## The table

Shares are of both vCPUs, as the mean over the machines until each had finished, or until 90% had. *Computing* is the user time of the daemon and
the client. *Sending* is their system time. *Other* is the rest of the busy time: the tunnel, and the sampler.

| Phase | Half; 90%; last | Limit | Computing | Sending | Other | Disk | Steal | Idle, waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Start and join | 1.26; 1.35; 1.41 s | About 0.03 s: ten round trips | 9% | 4% | 6% | 0.2% | 1% | 80%: the first view | No tail |
| Take 120 million locks | 17.9; 31.7; 55.6 s | 7.9 s | 18% | 11% | 41% | 0 | 15% | 15%: answers | More work. The last two hold 3.1 and 3.3 times the mean, on machines 1.15 and 1.27 times slower than the median |
| Traffic | | | 7% | 6% | 21% | 0 | 3% | 62%: requests | |
| From the kill to the removal | 8.07; 8.17; 8.21 s | 6 s: `failure_timeout` | 8% | 7% | 21% | 0 | 3% | 61%: the lease | No tail |
| From the removal until all 102,000 groups are rebuilt | 3.02; 3.20; 3.29 s | 0.75 s | 9% | 7% | 23% | 0 | 4% | 57%: the rebuild's own pacing | No tail. The two holders of these locks used 0.6 of a core |

| Requests | p50 | p99 | Limit: the echo floor's p50; p99 |
|---|---|---|---|
| Non-conflicting, before the failure | 1.80 ms | 13.0 ms | 1.84; 13.1 ms |
| Non-conflicting, whole run | 1.80 ms | 17.6 ms | The same |
| Local master | 0.27 ms | 5.6 ms | 0.21; 4.6 ms |
| Remote master | 2.36 ms | 22.9 ms | 2.28; 15.5 ms |
| First use | 3.46 ms | 27.9 ms | 3.49; 20.3 ms |
| Conflicting | 7.2 ms | 7.4 s | The fence, 7.9 s, for a lock of the dead node |

**How the limits are counted.** The daemon and the client used 12.6 µs of CPU for each lock that they took, so at that cost 120 million locks need 7.9 s of 192 vCPUs if the
work is even and the network free. The rebuild's limit is that of [separate-machines.md](separate-machines.md): 3 million records at 250 ns, on one holder.

## What it says

- **Steady requests are at the floor**, and the machines are 62% idle. Less work for each request would not show in the latency here.
- **The recovery waits by design.** Groups that nobody awaits are spread over seconds, and no waiting request was answered later than 0.87 s after the fence.
  Of the 708,000 requests during the failure, 71 waited over 1.5 s without a conflicting lock or waiter.
- **The preload takes 7 times its limit**, and a factor of 3 is the workload's skew. The rest is packets: each machine sent 7,900 a second with 400 bytes on
  average, and the tunnel took more CPU than the daemon and the client together. A client keeps 1,024 requests in flight, to 95 masters. Larger batches would
  help, but no target measures this phase, so I left it.
- So with one failure, nothing that a target measures is over twice its limit. The hard cases are several silent nodes, and the mount. The work goes there.
