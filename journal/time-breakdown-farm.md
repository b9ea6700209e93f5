# Where the time goes on a farm of 2,000 nodes

**Question for separate machines.** One 32-core machine carries 1,000 daemons, but saturates at each change of membership, and cannot
start 2,000. With CPU to spare and the workers 30 ms away: do 2,000 nodes join, lose 40% of the workers and lose a rack within the targets,
and what bounds the load? The smallest cluster that answers this has about 90 machines with 4 vCPUs.

## Method

400 servers in 10 racks, and 1,600 workers in a second site with a round trip of 30 ms. TLS, `lease` fencing, `--names mixed`, a cap of 256 MiB, and
60 s of traffic. [benchmarks.md](../docs/benchmarks.md#separate-machines) has the command. Each line is one run, and there is no echo floor.

**This is the farm's node count, not its load:** 20 million resources with 40 million locks are a tenth and a fifteenth, and the rates are 4% and 8% of
5 million operations a second. The network is a user-space tunnel that carries about 13,000 packets a second for each machine, and takes about as much CPU as
the daemons. The full rate would need over 2,000 vCPUs here.

## The first run collapsed

fa42297, on 90 machines with 4 vCPUs: 10 servers or 32 workers on each. All nodes joined, and the idle machines were 95% idle. Then every worker dialed
every server at once, for its first locks.

| From the first request | Servers' machines: idle; packets a second | What happened |
|---|---|---|
| 0 to 10 s | 8%; 12,400 | Handshakes timed out and were repeated, 40,000 times in the run |
| 10 to 25 s | 45%; 6,700 | The coordinator handed over, since other voters reached members that it did not. All members then dialed the next one |
| 25 to 70 s | 57 to 66%; 3,900 to 5,300 | More handovers, and 16,700 suspensions. 298 daemons of healthy nodes stopped |

The overload had ended after 25 s, and the cluster did not recover: each handover caused the next. Two changes followed. A worker opens at most 8 first
connections at a time, and a large cluster suspends handovers and verdicts while late members keep returning. The coordinator's machine also sent 900 MB during
the join, which I have not explained.

## The table

616fc012, on 234 machines with 4 vCPUs: 3 servers or 16 workers on each. **The machines and the code both changed, so this does not show that the two changes
end the collapse.** It stays in the known issues. The checker found no violation in 45 and 52 million grants, nothing was refused, and no healthy node was fenced.

Shares are of the servers' machines; of the workers'. *Computing* is the user time of daemons and clients, and *sending* their system time. The rest of the busy
time is the tunnel and steal. No machine waited for its disk.

| Phase | Half; 90%; last | Limit | Computing | Sending | Idle, waiting for | The last one |
|---|---|---|---|---|---|---|
| 2,000 nodes join | 3.6; 7.6; 10.2 s | 0.75 s | 4%; 10% | 2%; 7% | 87%; 75%: the coordinator | A server. Its join needs a view, and views are paced |
| 40 million locks, and 720,000 connections | 14.1; 15.4; 20.1 s | 4.9 s | 20%; 24% | 9%; 13% | 34%; 28%: handshakes and answers | A worker; cause not found. 30 suspensions of 16 nodes, those that I read in this phase and under 0.5 s |
| 200,000 operations a second | | | 3%; 6% | 2%; 4% | 77%; 74%: requests | |
| 640 workers freeze, until their locks are free | 8.7; 9.3; 9.3 s | 6 s | 4%; not measured | 2%; not measured | 79%; 80%: their leases | A common cause waits for more evidence |
| Until each survivor's waiting requests are answered | 9.5; 9.5; 13.5 s | 6 s | | | | A worker; cause not found |
| Second run, 400,000 operations a second | | | 5%; 9% | 4%; 7% | 69%; 64%: requests | |
| A rack of 40 servers freezes, until its locks are free | 8.3; 8.3; 8.3 s | 6 s | 5%; 11% | 3%; 8% | 66%; 56%: their leases | No tail |
| Until each survivor's waiting requests are answered | 8.9; 9.6; 10.2 s | 6 s | | | | A worker |

The second run joined in 3.1, 6.7 and 9.4 s, and took its locks in 16.5, 17.4 and 18.0 s without a suspension.

| Non-conflicting acquires: p50; p99 | Servers | Workers | Delayed by 42 ms; by 1.5 s |
|---|---|---|---|
| Limit: one round trip | 3 ms | 30 ms | |
| Before the workers' loss | 2.1; 40 ms | 30; 143 ms | |
| During it | 2.3; 47 ms | 30; 137 ms | 6.9%; none |
| Before the rack's loss | 2.0; 57 ms | 30; 123 ms | |
| During it | 2.3 ms; 2.8 s | 31 ms; 3.2 s | 18%; 1.4% |

**How the limits are counted.** A join needs a handshake with the coordinator: 2,000 of 1.5 ms, on 4 vCPUs. The daemons and clients used about 4,550 s of CPU
for the locks and connections, on 936 vCPUs. A silent node keeps its locks for `failure_timeout`.

## What it says, and what stands in the way

- **The loss of 640 workers does not show in the survivors' p99.** The share over 42 ms misses its target of 1%, but a worker's p99 is 143 ms without any
  failure. Any request that crosses the link twice takes 60 ms.
- **A rack's loss raises the p99 to 3 s**, on machines that are two thirds idle. They wait for the fence, where a group also has a user in that rack. That
  needs a change of coordination: shard backups and write intents.
- **Connections are the cost of this size.** Each server has 1,999 peers. Lock memory was 2,050 bytes a resource, against 194 at studio load, and the daemons
  took 58 cores at 155,000 operations a second on average, where the studio's take 18 at 248,000. Few requests share a packet, and credit is reserved for each
  peer. One pool of credit, and relays for the workers, are the next steps.
- The coordinator took 22% and 29% of a core. An idle worker had up to 33.7 MiB resident, and a loaded one 47.5 MiB.

The two rows on waiting requests leave out any survivor that had none at the fence. The benchmark now counts those as recovered at the fence.
