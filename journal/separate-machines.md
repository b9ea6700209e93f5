# Runs on separate machines

All runs used separate Firecracker virtual machines with 2 vCPUs (AMD EPYC) and 8 GiB, Linux 7.3, TLS, default settings
and `lease` fencing. The network is a user-space tunnel that runs on the same vCPUs. Its shortest round trip is 2 to 4 ms, it
saturates a machine at about 6,000 packets a second each way, and processor speeds differ by up to a factor of 2. So
absolute latencies say little, and each line below is a single run. Clocks agreed within the assumed 100 ms.

## The latest full-size run

H5: 52b0e11, 96 machines whose shortest round trip was reported as 4 ms, and SIGKILL to the master of 3,000,203 resources
after 200 s.

```sh
loftlock bench --scenario heavy-master --nodes 96 --resources 60000000 --duration 300s --warmup 5s --echo-duration 30s \
    --preload-time 65s --settle-time 6s --echo-key-file KEY --start-time T --index K --output DIR
```

It held 120 million locks and ran 248,828 operations a second. 158,327,122 grants were checked, with no violation, no
refusal and no second failure.

| Target | Measured | Met |
|---|---|---|
| T1, before the failure | p99 11.8 ms against the floor's 10.7 (1.10); p99.9 24.1 against 24.2 | Yes; the peers were not run here |
| T2, revoking every reader | p50 18.6 ms. The p99 was 56 ms in S2, which had no failure | No |
| T4 | 140 resident bytes per resource with two holders | Within 88 + 64 |
| T5 | Peak 17% of the cap; largest idle daemon 28.2 MB | Yes |
| T6 | Service back 3.4 s after the fence and 8.7 s after the kill. Other groups' p99 14.2 ms before and 27.0 during | No for the time; yes for other groups |
| T7 | 4.84 while pinned, 1.12 after the recovery, 1.15 at the end | Yes |
| T8 | Median 0.45 s; 2,803 of 2,822 moves became local | For the median |
| T10 | 12.4 cores against the echo daemons' 8.9 (1.40) | No |

| Class, including the failure | p50 / p99 / p99.9, ms |
|---|---|
| Non-conflicting | 1.56 / 12.0 / 27.1 |
| Local (47% of the grants) | 0.26 / 4.5 / 12.8 |
| Remote | 2.5 / 14.0 / 28.4 |
| First use | 3.9 / 20.4 / 4,496 |
| Conflicting | 6.6 / 2,097 / 5,234 |
| Worst node | 2.7 / 34.1 / 109 |
| Echo floor | 1.65 / 10.7 / 24.2 |

## Following the operations guide

Commits c3cdc2b to 245817f, 8 machines. The machines have no systemd and no fence devices, so the package's unit and the
`agent` method were not exercised here: the static binary ran in a loop that restarts it after a nonzero exit.

| Step | Result |
|---|---|
| `init` for 7, install, start in any order | All active 0.13 s after the start |
| `init --add` | The eighth joined with no change elsewhere |
| `drain` of an idle node, empty data directory, start | Left in 0.1 s and rejoined in 0.04 s |
| Two of five voters killed and emptied together, a third 6 s later | Replaced from the members without an operator |
| Three of five voters killed and emptied together | No coordinator; every node's `status` said why |
| `recover --all-stopped --voters 5`, twice | Five voters again within 0.3 s of the others' start; sequence numbers rose |

What was awkward, and changed:

- A load process could not return after its node had failed, so a fault run ended with its first fault: `--rejoin`.
- Every load process began with a cluster-wide status request. With `--index` and no placement it now makes none.
- The first `heavy-master` rehearsal (c3cdc2b, 5 million resources) failed: pinning 16 groups at a time took 16 s of
  the allowed 12. It now pins 56 at a time.
- The analysis counted a partitioned node, which outlives a lease fence, as a survivor. It reported a recovery of
  17.5 s and a mastery ratio of 4.6 where the survivors had 7.0 s and 1.08.

## Faults on 8 machines

`bench --nodes 8 --echo-duration 0 --start-time T --index K --rejoin`, at 20,833 operations a second. The data
directories were on a disk that drops unsynchronized writes at a power loss; the histories were not.

| Run | Commit | Flags | Checked grants | Violations |
|---|---|---|---|---|
| 1 | 93e1f75 | `--resources 2000000 --duration 190s` | 12,665,867 | 0 |
| 2 | 93e1f75 | `--resources 1000000 --duration 130s` | 3,740,739 | 0 |
| 3 | 93e1f75, upgraded to 245817f | `--resources 1000000 --duration 126s` | 5,193,227 | 0 |

| Run | Fault | Outcome |
|---|---|---|
| 1 | Power loss of the coordinator, then of a member | Each was removed and rejoined |
| 1 | Daemon and client paused for 3 s; for 12 s | No eviction; evicted, and the client was told that its locks were lost |
| 1 | Full partition, and one-way partitions in both directions, 14 s each | Only the isolated node was removed, 5.6 to 7.6 s after the start |
| 1 | Power loss of all, restart after 4 s | Six nodes joined at once, and the other two 6 s later, after their predecessors' leases. The longest granted acquire of the run took 8.5 s |
| 2 | 5% loss, 20% reordering and 2% duplication for 25 s | No eviction. The longest acquire of the run took 3.3 s |
| 2 | Wall clocks stepped by +1 h and −1 h on alternate machines, and back | No effect |
| 2 | Coordinator's file system frozen for 25 s, and a member killed | It stepped down 1.8 s after the kill, stayed a member, and was replaced as a voter 6 s later |
| 2 | Disk full on the coordinator and another voter, and a member killed | The view was committed. bbolt reused its pages, so this did not test a failing write |
| 3 | SIGTERM, new binary and start on each node in turn, while its client held locks | No fence, and no other node lost a lock. Each stop took the 10 s `drain_timeout`. p99 9.8 ms, longest non-conflicting acquire 99 ms |

## Earlier full-size runs on 96 machines

`bench --nodes 96 --resources 60000000 --start-time T --index K --echo-key-file KEY`: 120 million held locks, 1.5 GB
caps, five voters, fresh daemons for each run. The results were copied to an 8-core machine for `bench --merge`, which
took 85 to 127 s. No run had a violation, and none in this table had a refusal or an unplanned failure.

| Run | Commit | Flags | Operations/s | Checked grants |
|---|---|---|---|---|
| S1 | 245817f | `--duration 40s --preload-time 25s` | 198,340 | 125,079,911 |
| H1 | 464e922 | `--scenario heavy-master --duration 300s`, SIGKILL at 200 s | 248,913 | 158,967,930 |
| S2 | 6237dbe | `--duration 50s` | 248,671 | 127,534,860 |
| B | 6237dbe | `--rate 750000 --duration 30s` | 747,742 | 135,088,736 |
| H2 | 4a311e6 | `--scenario heavy-master --duration 32s`, partition at 10 s | 247,929 | 124,639,973 |

S1 failed as a measurement: the preload takes up to 42 s, so ten load processes missed the start and quit.

Milliseconds, as p50 / p99 / p99.9. H1's rows below the first three include the failure.

| Class | S1 | H1 | S2 | B |
|---|---|---|---|---|
| Non-conflicting (H1: before the failure) | 1.89 / 13.0 / 30.8 | 1.66 / 13.2 / 25.6 | 1.15 / 11.5 / 25.7 | 2.87 / 32.5 / 65.8 |
| Echo floor | 1.97 / 13.0 / 27.4 | 1.74 / 10.3 / 17.7 | 1.49 / 13.0 / 27.9 | 2.69 / 28.0 / 52.4 |
| Ratio at p99; at p99.9 | 1.01; 1.12 | 1.28; 1.44 | 0.88; 0.92 | 1.16; 1.26 |
| Local | 0.25 / 4.6 / 11.7 | 0.27 / 5.2 / 14.3 | 0.24 / 4.6 / 11.5 | 0.44 / 14.7 / 32.0 |
| Remote | 2.6 / 15.1 / 34.3 | 2.8 / 15.8 / 32.4 | 2.5 / 14.2 / 31.9 | 5.5 / 35.9 / 71.3 |
| First use | 4.0 / 19.5 / 47.4 | 4.2 / 22.4 / 5,771 | 3.8 / 17.6 / 38.0 | 8.3 / 48.8 / 95.9 |
| Conflicting | 6.6 / 57 / 1,401 | 7.3 / 3,272 / 5,671 | 6.2 / 43 / 380 | 279 / 5,771 / 10,805 |
| Revoking every node's read lock | 20 / 77 / 88 | 20 / 3,423 / 5,536 | 18 / 56 / 83 | 41 / 122 / 168 |
| Worst node | 5.2 / 38.5 / 62 | 4.2 / 38.5 / 575 | 5.3 / 35.9 / 51 | 8.5 / 94 / 148 |

The floor's p99 varied from 10.3 to 13.0 ms between runs at one rate, so a single ratio is uncertain by about a quarter.
The time from a release to the next grant needs one clock, and was not measured.

| Figure | S1 | H1 | S2 | B |
|---|---|---|---|---|
| Resident bytes per resource, two holders | | 140 | 142 | 143 |
| Highest node's peak, of its cap | 9% | 17% | 9.5% | 9.8% |
| Largest idle daemon, MB | 24.6 | 28.7 | 24.3 | 24.2 |
| Mastery, highest over mean, at the end | 1.10 | 1.14 (4.84 at the start, 1.25 after the recovery) | 1.14 | 1.14 |
| Hot shot local after, median, s | 3.5 | 0.45 | 0.44 (longest 1.55) | 1.9 |
| Most migrations a second | 163 | 512 | 267 | 418 |
| Daemon cores; echo cores | 13.4; 8.1 | 13.9; 9.4 | 12.5; 8.1 | 21.2; 15.3 |

An empty daemon used 0.28% of a core (median), and the coordinator 1.2%; one node used 3.4% while it answered a `status`.
Hot shots became faster between S1 and H1, when the policy began to count accesses by parent directory.

The daemons use about 1.5 times the echo daemons' CPU. The guess was more messages. On one machine in H1, over 10 s, the
daemon and the echo daemon had 2,656 and 2,630 time slices a second and about as many TCP segments, but 47 and 25 ms of
user time and 76 and 63 ms of system time a second. No Loftlock function had over 1.3% of the profile.

### The death of the heavy master

| Run | Change | Fence after, s | Service back after the fence, s | Other groups' p99 before; during, ms |
|---|---|---|---|---|
| H1 | | 5.8 | 8.1 | 15.4; 31.1 |
| H2 | Silent failure | 5.9 | 7.0 | 13.5; 26.3 |
| H3 | b67e797, with a placement window that counts groups and not their records | 5.2 | 4.9 | 18.0; 37.2 |
| H4 | H3, and at most one write of recovery messages per 0.6 ms | 5.9 | 5.4 | 16.4; 31.7 |
| H5 | The wider window as committed, later changes, and other machines | 5.3 | 3.4 | 14.2; 27.0 |

H3 and H4 ran for 22 s with SIGKILL at 5 s. The two nodes that hold the dead master's locks are the limit. Each sent about
37 MB in 6,000 packets a second, and its machine was saturated: the daemon had 0.4 core and waited for one, the kernel
and the tunnel had 1.0, and the host took 0.3. The window had admitted 12 groups per directory and refilled them one by
one, which cost two packets for each of 21,000 groups. Holding writes back (H4) did not lower the packet rate, so it was dropped.

### Ungroupable names

| Run | Outcome |
|---|---|
| 2d8dd5c with H3's window, `--names opaque`, full size | Abandoned in the preload: taking the locks and pinning a million groups would not have fit into the 300 s allowed. The daemons counted 456 bytes per resource with two holders. An ordinary master of 178,000 groups, killed without traffic, was rebuilt 1.1 s after the fence. The history was not checked |
| 52b0e11, `--scenario heavy-master --names opaque --resources 20000000 --duration 45s --preload-time 200s`, SIGKILL at 8 s | 247,691 operations a second and 45,881,242 checked grants, with no violation or refusal. p99 17.4 ms before the failure. 435 resident bytes per resource with two holders |

The second run misses several targets at a third of the size. A master of one million resources took 9.2 s after the
fence, and other groups' p99 rose from 15.5 to 83 ms. None of 380 hot shot moves became local, and migrations peaked at
2,350 a second. It had no echo floor.

Two more launches, of the first opaque run and of H5, did not start because the script's start time was too early.

## Ten times the resources per node

245817f, 8 machines, `--resources 50000000 --duration 50s --preload-time 360s`, one node killed. This run failed: the
node with the largest share was refused 41,611 times during the preload, at 66% of its cap, and its load process quit.
Eight nodes reserve 30% of each cap for recovery, where 96 reserve 15%. The other seven held 80 million locks within 63%
of their caps. A master of 6.1 million resources was recovered 2.4 s after its fence. 99,198,881 grants, no violation.

## Growth to 1,000 machines

45ed966, 150 MB caps, 999 machines with one vCPU and one with four. Above 256 machines the tunnel opens each pair's link
on first use, which can take seconds. **Both attempts failed before any load ran**, so loaded CPU, memory and recovery
time at this size are not measured.

1. All 1,000 daemons started within seconds, with five voters on one-vCPU machines. After 50 s there were 17 members.
   TLS handshakes with the voters timed out, and coordinators stepped down for lack of a quorum. The voter that was examined
   was saturated, mostly by the tunnel and the host.
2. One voter on the four-vCPU machine, and the others started in three waves:

| Members | Time to join | Coordinator when idle | Its resident memory | Evictions |
|---|---|---|---|---|
| 96 (S1, five voters) | Under 6 s | 1.2% of a core | 23 MB | 0 |
| 250 | About 10 s | 4% | 31 MB | 0 |
| 500 | About 10 s | 7% | 43 MB | 4, for unreachable peers |
| 992 | Not stable after 60 s | Over 150% while nodes rejoined | 149 MB | 448: 375 for leases, 73 for unreachable peers |

In the last wave the tunnel had lost links on about 24 machines, so the network's share of the failure is unknown. The
product's share is that the first survey connects every pair of nodes, about half a million TLS connections here, and
that each eviction and rejoin starts further surveys. Memory per member also takes the coordinator past the 32 MiB of an
idle daemon somewhere between 250 and 500 members. A design for 1,000 nodes needs surveys that do not fan out from every
directory to every member, and joins that back off under overload.
