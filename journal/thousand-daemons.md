# 1,000 loaded daemons on one machine

## The question

With the released version, 512 daemons on 32 cores got healthy nodes fenced while they took their first locks, and 1,000 timed out.
Do 200 servers and 800 workers start, take their locks and carry a load on such a machine without a suspension? If not, where does the
time go? The run also gives an idle worker's memory and the coordinator's CPU time at that size.

A shared machine cannot answer this. Beside other jobs a run got under 3 cores, and 100 daemons already lost their leases.

## Method

One guest with 32 vCPUs of an AMD EPYC and 64 GB, used by nothing else. Each row is a single run, with `perf record -a -g` beside it.

```sh
loftlock bench --scenario fleet-loss --nodes 1000 --workers 800 --racks 10 --resources 2000000 --rate 30000 --memory-cap 512MiB \
    --warmup 8s --duration 21s
```

That is 1/156 of a farm's resources and 1/83 of its rate for each node. The floor for the start is the handshakes: 20,000 between servers
and up to 160,000 from workers, at 1.3 to 1.8 ms for both ends, are 7 to 10 s of the whole machine.

## What failed, and why

| Run | Change | Join | Preload | Result |
|---|---|---|---|---|
| 1 | None; 50,000 operations a second, caps of 256 MiB | 14 s | 19 s | 3,575 suspensions, and healthy nodes fenced |
| 2 | Three fixes below, and nice 10 for all daemons but the voters | 10 s | 11 s | 441 suspensions, all after one handover of the coordinator |
| 3 | Nice 19 instead, also for the load | | | 1,145 demotions before any lock; the run failed |
| 4 | The same again | 15 s | 35 s | 2,442 demotions, mass suspension, requests unanswered for 30 s |
| 5 | The same with 50 servers | 9 s | 15 s | No suspension |
| 6 | No priorities, nodes preload in turn, 100 servers, lease fencing | 11 s | 6.5 s | No suspension |
| 7 | Nice 5, nodes preload in turn, lease fencing | 14 s | 6.8 s | No suspension |
| 8 | No priorities, nodes preload in turn | 13 s | 6.4 s | No suspension, but 2,900 late renewals, presumably while 320 local fence agents ran |

Run 2 changed three things and the rate at once, so only their shares of run 1's profile say what each gained:

- **Reads of `/proc/net/tcp`**, in search of half-open connections: 4% of the machine in the preload, 8% under traffic and 19% after the
  loss. Each read seeks through the table again. A machine with over 16,384 sockets is no longer scanned.
- **Garbage collection**: 12% for marking, and more for sweeping and waking threads. The heap had slack only while the event loop was busy,
  and handshakes are no events. It now follows the rate of allocation. Marking fell to 7% under traffic, and stayed at 12% in the preload.
- **The benchmark's queries for the locations of delayed requests**: 3.5% in the load processes alone. Only one node of each process asks.

The guess was that the coordinator only needed a higher priority: among 2,500 runnable threads it got 0.28 cores, and wanted 0.6. That made
things worse. A fast coordinator finds starved members silent, and demotes and promotes them several times a second. Each change costs every
member 3 to 5 ms, for JSON, a copy of the worker records, and a write if the epoch changes. Five changes a second take 20 cores, and so cause
the next ones, also without a load. Priorities were removed again.

What helped was not to saturate the machine. The 16 nodes of a load process now take their held locks in turn, which is also faster.

## Where the time goes in run 8

| Phase | Half | 90% | Last | The machine |
|---|---|---|---|---|
| Join | 7.5 s | 12.4 s | 13.0 s | 15 to 40% idle. The supervisor starts the daemons one by one, and the last to start are last |
| Preload | 2.8 s | 5.7 s | 6.4 s | 6% idle. In run 7, dials and handshakes were 36 to 41% of the daemons' time, and the event loop 13 to 23% |
| Fence of 320 workers | 11.1 s | 12.5 s | 13.0 s | Idle until they are declared dead, then saturated by the agents |

Under traffic a server takes 0.04 cores, a worker 0.011, and the coordinator 0.37. Non-conflicting acquires have a p50 of 0.7 ms and a p99 of
32 ms. From the loss to the recovery, 5.3% of them wait over 42 ms and 0.03% over 1.5 s; in runs 6 and 7 it was 10 to 14% and none.
In `worker-churn` it is 13% and none, with no suspension, and a replacement serves within 1.3 s. The run queue reaches 400 to 1,500 at each
change of the workers, because all members apply it within a second on the same 32 cores.

Without a load, and with caps of 1.5 GB, a worker has 23.7 to 27.4 MiB resident, of which 7 to 10 are not its program. The coordinator has
70 MiB, and takes 14% of a core. `status` and a listing of all locks each take 0.17 s from a worker.

## What still fails

A saturated machine does not recover by itself. `wide-job --allow-delegation` at 40,000 operations a second with 50 servers, and at 100,000
with 200, suspended nearly all nodes, and under 1% of the reads were local. The second fenced 11 healthy nodes, and broke the resumption
promise. The first had two violations, whose kind was not recorded; 60 daemons on one overloaded core broke only that promise. 2,000 daemons did not
form a cluster. Wherever the logs were read, the collapse included handovers of a coordinator that only lacked processor time, after each of which
every member connects anew.
