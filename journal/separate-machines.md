# Runs on separate machines

All runs used separate Firecracker virtual machines with 2 vCPUs (AMD EPYC) and 8 GiB unless stated, Linux 7.3, TLS, default
settings and `lease` fencing. The network is a user-space tunnel that runs on the same vCPUs. Its shortest round trip is 2 to
4 ms, a machine carries 6,000 to 12,000 packets a second each way, and processor speeds differ by up to a factor of 2. So
absolute latencies say little, and each line below is a single run.

[takeover-at-scale.md](takeover-at-scale.md) has the later runs, with demotion, combining and restarts.

## Fragments and delegation, on 96 machines

All runs have `--names mixed`, 60 million resources and 30 s of traffic, and none had a violation. de51638 has the released
engine. The two versions ran on different machines, whose echo floors
had a p99 of 15.5 and 12.3 ms, so the studio's p99 is unchanged, not better.

| | de51638 | 35ffbbf | With delegation |
|---|---|---|---|
| `studio`: p50; p99, ms | 2.5; 14.7 | 1.5; 12.6 | 0.65; 13.3 |
| Acquires without the network | 19% | 48% | 60% |
| Resident bytes of a resource with two holders | 352 | 188 | 186 |
| Moved shots that became local | 22 of 240 | 234 of 240, median 0.70 s | 227 of 238 |
| Revoking all readers: p50; p99, ms | 21; 135 | 18; 45 | 31; 82 |
| Migrations a second | 415 | 1,974 | 1,726 |
| Daemon cores | 13.2 | 15.1 | 15.1 |
| `job-launch`: p99; the worst node's, ms | 742; 2,070 | 104; 146 | 57; 101 |
| `heavy-master`: service back after the fence, s | 6.0 | 4.8 | 4.5 |
| Other groups' p99 before; during, ms | 15.7; 38 | 17.0; 25.7 | 4.8; 12.8 |
| p99.9, s; late frames | 5.6; 1.5% | 4.0; 1.2% | 3.5; 1.2% |
| Highest memory, of the cap | 38% | 21% | 21% |

- Single runs mislead here. Slightly earlier commits recovered in 3.0 s on other machines, and had a revocation p99 of 143 ms.
  I cannot tell how much of either difference is the machines.
- A recovery is limited by the two nodes that hold the dead master's locks. Each walks its records at about 250 ns a lock, which is
  memory latency, on a machine that also runs the tunnel. Three million locks thus need 0.75 s even of a whole core. To get below
  that, a holder must keep a group's locks contiguous.
- Only a fifth of the moved shots became local during `job-launch`. Its shots get a fourteenth of the studio's requests, which is
  probably too few to pay for a move. I did not confirm that.
- The studio run with delegation lost a machine after the traffic. Only that node was removed, but the echo phase could not start, and
  my script's timeout ended load processes. The report counts nine unfinished histories as unplanned failures.

## 500 machines at full load

| Run | Outcome |
|---|---|
| `job-launch`, `mixed`, with delegation | 643 million grants without a violation, fence or suspension, within 17% of a cap. But the hot directory's master refused 69,320 requests, conflicting requests had a p50 of 5.9 s and a p99 of 12.3 s, and only 37% of the acquires needed no network |
| `heavy-master`, twice | No result. The benchmark's concurrent placement requests congested the cluster. Queries now back off, and the benchmark bounds them |
| `heavy-master`, `frames` | 647 million grants without a violation at 1.29 million operations a second. Service was back 3.8 s after the fence, and other groups' p99 was 72 ms meanwhile. 1,244 of 1,245 moved shots became local, in a median of 0.39 s |

The last run also lost a machine unplanned, and no healthy node was fenced. Its balance was 4.89 at the start and 1.18 at the end. The
report's 4.90 "after the recovery" was probably sampled after the unplanned one, while the heavy master still lived.

The job launch is the case for combining, which [was not built](delegation.md#combining-was-not-built): during a recall, the master
parks every reader's request, so its queue grows with the nodes times their requests in flight.

## The soak on 9 machines

`test/soak` ran against 35ffbbf through a kill, a partition, a pause, an old disk and an empty disk. Every check passed, and the longest wait
on a healthy node was 6.1 s.

## 7685d08 on 96 machines

7685d08 stops waiting lookups from polling (c6cf04f), encodes a rebuild's locks as differences (d9eb0df) and shortens the
directory's hash chains (2873fba, 7f5eb0c). P is 5711dc1, just before those changes, whose separate gains were not measured
here. The runs used one set of machines in this order, with fresh daemons for each. Each held 120 million locks, and none had a
refusal or an unplanned failure. H10 and H11 had violations until I corrected their clocks; see below.

```sh
loftlock bench --scenario heavy-master --nodes 96 --resources 60000000 --warmup 5s --settle-time 6s --echo-key-file KEY \
    --start-time T --index K --output DIR FLAGS
```

| Run | Flags | Failure; resources of the master | Checked grants |
|---|---|---|---|
| H8 | `--duration 300s --echo-duration 30s --preload-time 70s` | SIGKILL at 200 s; 3,000,200 | 158,322,164 |
| P | `--duration 24s --echo-duration 0 --preload-time 65s` | SIGKILL at 8 s; 3,000,205 | 123,638,015 |
| H9 | As P | SIGKILL at 8 s; 3,000,202 | 123,637,357 |
| O2 | `--names opaque --duration 40s --echo-duration 0 --preload-time 300s` | SIGKILL at 15 s; 3,146,505 | 125,643,291 |
| H10 | As P | SIGSTOP at 8 s; 3,000,205 | 123,638,423 |
| H11 | `--duration 212s --echo-duration 0 --preload-time 60s` | SIGKILL at 200 s; 3,000,204 | 147,302,294 |

| Run | Slowest daemon's recovery, by its own clock, s | Service back after the fence, s | After the failure, s | Other groups' p99 before; during, ms | Ratio |
|---|---|---|---|---|---|
| P | 1.46 | 1.59 | 7.1 | 12.8; 31.9 | 2.5 |
| H8 | 0.86 | 1.33 | 6.8 | 11.2; 20.6 | 1.8 |
| H9 | 0.78 | 0.92 | 5.9 | 17.0; 27.7 | 1.6 |
| H10 | 1.01 | 1.24; 1.16 with corrected clocks | 6.6 | 11.9; 18.9 | 1.6 |
| H11 | 0.93 | 1.06; 0.98 with corrected clocks | 6.9 | 12.1; 19.9 | 1.7 |
| O2 | 4.66 | 4.72 | 10.4 | 15.8; 22.9 | 1.5 |

- Each holder's machine sent 32 MB during P's recovery, and 9 MB in H8 and H9. In H8 it had 0.3 to 0.7 core idle during the
  pass, and the daemon used up to 0.8 core.
- In P, H9, H10 and H11 the last waiting request to be answered was an overwrite, which had to revoke a holder's lock after
  the rebuild. It came 0.07 to 0.13 s after the last daemon's recovery.
- **I do not know why H8's last request took about 0.4 s longer.** Its history was already deleted when I looked. I guessed at a
  queue for a shared directory that is on the dead node at that second. H11 repeated the seed and the second, and had no such delay.
- In O2 the waiting requests were answered 4.0 s after the fence, and the remaining groups took the rest. The holders'
  daemons had about 0.6 core for most of the recovery, and waited about as long for one.
- Other groups' steady p99 was higher on these machines than on e79764b's, which lowers the ratios. P is the fair comparison.

| Target | Measured | Met |
|---|---|---|
| Latency (p99 ≤ 1.25 × the floor) | H8, with the failure: p99 0.91 × the floor, p99.9 0.67 ×. The floor's tail was long in this run: H6's p99 was 8.0 ms | Yes; the peers were not run here |
| Bytes per resource | 145 resident bytes per resource with two holders; 428 for ungroupable names | Within 88 + 64; not within 300 + 64 |
| Memory within the cap | Peak 19% of the cap, and 45% in O2; largest idle daemon 21.7 MB | Yes; the kernel enforced no limit |
| Recovery within 1 s of the fence | 0.92 to 1.33 s; 4.7 s for ungroupable names | In one of four runs, or two with corrected clocks; not for ungroupable names |
| Recovery within 8 s of a silent failure | 6.6 s (H10) | Yes |
| Other groups' p99 in a recovery (≤ 2 ×) | 1.5 to 1.8 × | Yes |
| Balance (≤ 1.25 × the mean) | H8: 4.84 while pinned, 1.14 after the recovery, 1.16 at the end | Yes |
| A moved shot is local in 2 s | Median 0.45 s; 2,803 of 2,822 moves became local in H8. In O2, 8 of 334 | For frames |
| At most 500 migrations a second | At most 432 migrations a second in any run | For the limit |
| CPU (idle ≤ 0.5%, loaded ≤ 1.25 × the echo daemons) | Idle 0.19% of a core (median over 20 s; highest member 0.31%, coordinator 1.4%). Loaded 1.34 × the echo daemons | Idle only |

Milliseconds, as p50 / p99 / p99.9, including the failure.

| | H8 | O2 |
|---|---|---|
| Operations a second | 248,790 | 248,246 |
| Non-conflicting | 1.49 / 10.6 / 26.7 | 3.2 / 22.7 / 5,872 |
| Before the failure | 1.49 / 10.0 / 20.2 | 3.1 / 20.6 / 43.8 |
| Echo floor | 1.61 / 11.5 / 40.1 | |
| Local | 0.24 / 4.0 / 12.2 | 0.28 / 4.8 / 14.0 |
| Remote | 2.5 / 12.4 / 30.5 | 2.9 / 18.6 / 117 |
| First use | 3.7 / 17.2 / 3,355 | 4.1 / 40.9 / 7,986 |
| Conflicting | 6.1 / 2,315 / 5,234 | 7.9 / 5,604 / 8,791 |
| Worst node | 2.8 / 39.3 / 97.0 | 2.4 / 2,265 / 9,060 |
| Local grants | 48% | 13% |
| Daemon cores; echo cores | 11.0; 8.2 | 13.9 |

### Clock drift gave false violations

The clock offsets spanned 30 ms before H8, so I kept the default uncertainty of 100 ms for all runs. The clocks then
drifted. After 33 minutes, during H11, the offsets ranged from −82 to +33 ms, each measured over a request of 20 to 40 ms.
The 20 violations that H10's report lists and the 20 of H11's are all at the node whose clock was furthest ahead.

| Exclusion; sequence violations | H10 | H11 |
|---|---|---|
| Recorded times, uncertainty 100 ms | 6; 49 | 465; 5,318 |
| Each machine's records shifted by its measured offset, uncertainty 30 ms | 0; 0 | 0; 0 |

The second row is the stricter check, and used a patched reader. No other promise had a violation in either row, and the
four earlier runs had none at all. Measure the offsets before and after each run. Offsets also lengthen the reported recovery,
which starts at the earliest clock's fence and ends at the latest clock's answer: by 0.07 and 0.08 s in these two runs.

### Rehearsal on 8 machines

`heavy-master` with `--nodes 8 --resources 3000000 --duration 24s`, and a failure at 8 s of a master of 1.8 million resources.
Each run had 6.2 to 6.3 million checked grants and no violation.

| Build | Failure | Service back after the fence, s |
|---|---|---|
| 5711dc1 | SIGKILL | 1.05 |
| bfe44ee | SIGKILL | 0.69 |
| bfe44ee | SIGSTOP | 0.67 |
| bfe44ee, `--names opaque` | SIGKILL | Failed as a measurement: I allowed 50 s for the placement, the holders were still pinning at the kill, and their load processes quit |

## e79764b on 96 machines

One set of machines, fresh daemons for each run, 120 million held locks. The measured clock offsets spanned 39 ms.
No run had a violation, a refusal or an unplanned failure.

```sh
loftlock bench --nodes 96 --resources 60000000 --warmup 5s --settle-time 6s --echo-key-file KEY \
    --start-time T --index K --output DIR FLAGS
```

| Run | Flags | Failure | Checked grants |
|---|---|---|---|
| H6 | `--scenario heavy-master --duration 300s --echo-duration 30s --preload-time 60s` | SIGKILL at 200 s; 3,000,199 resources | 158,330,875 |
| H7 | `--scenario heavy-master --duration 24s --echo-duration 0 --preload-time 55s` | SIGSTOP at 8 s; 3,000,202 | 123,638,256 |
| O | `--scenario heavy-master --names opaque --duration 40s --echo-duration 0 --preload-time 300s` | SIGKILL at 15 s; 3,158,090 | 125,637,030 |
| C | `--duration 45s --echo-duration 0 --preload-time 70s`, with caps of 150 MB | SIGKILL to an ordinary node at 25 s | 126,281,126 |
| B2 | `--rate 750000 --duration 30s --echo-duration 15s --preload-time 55s` | | 133,200,071 |
| S3 | `--duration 50s --echo-duration 25s --preload-time 50s` | | 126,915,055 |

| Target | Measured | Met |
|---|---|---|
| Latency (p99 ≤ 1.25 × the floor) | H6, with the failure: p99 1.18 × the floor, p99.9 1.43 ×. S3: 1.04 and 1.01. B2: 1.13 and 0.89 | Yes; the peers were not run here |
| Contended latency (≤ 20 ms), revoking every reader | S3: p50 15.9 ms, p99 41.7. The time from a release to the next grant needs one clock | No |
| Bytes per resource | 142 to 146 resident bytes per resource with two holders; 429 for ungroupable names | Within 88 + 64; not within 300 + 64 |
| Memory within the cap | Peak 19% of the cap in H6, 45% in O and 75% in C; largest idle daemon 21.8 MB | Yes; the kernel enforced no limit |
| Recovery within 1 s of the fence | 1.42 s (H6), 1.56 s (H7); 5.8 s for ungroupable names | No |
| Recovery within 8 s of a silent failure | 7.0 s (H7) | Yes |
| Other groups' p99 in a recovery (≤ 2 ×) | 2.7 × (H6), 2.1 × (H7), 2.9 × (O) | No |
| Balance (≤ 1.25 × the mean) | H6: 4.84 while pinned, 1.13 after the recovery, 1.15 at the end. S3: 1.18 | Yes |
| A moved shot is local in 2 s | Median 0.45 s; 2,803 of 2,822 moves became local in H6, and all 432 in S3, within 1.3 s. In O, 3 of 334 | For frames |
| At most 500 migrations a second | At most 466 migrations a second in any run. `stale-reports` was not run here | For the limit |
| CPU (idle ≤ 0.5%, loaded ≤ 1.25 × the echo daemons) | Idle 0.19% of a core (median; highest member 0.31%, coordinator 1.2%). Loaded 1.34 × the echo daemons | Idle only |
| Three times the rate, ten times the resources | 747,395 operations a second. A tenth of the cap holds the full studio and survives a kill | Yes, with the cap scaled down in place of ten times the resources |

Milliseconds, as p50 / p99 / p99.9. The columns of runs with a failure include it.

| | H6 | S3 | B2 | C | O |
|---|---|---|---|---|---|
| Operations a second | 248,849 | 248,993 | 747,395 | 248,643 | 247,945 |
| Non-conflicting | 1.51 / 9.4 / 19.7 | 1.01 / 9.4 / 18.0 | 1.97 / 18.7 / 31.3 | 2.05 / 10.4 / 1,393 | 3.0 / 23.6 / 5,906 |
| Before the failure | 1.51 / 9.2 / 17.4 | | | 2.05 / 9.7 / 18.1 | 2.9 / 13.0 / 27.9 |
| Echo floor | 1.61 / 8.0 / 13.8 | 1.44 / 9.0 / 17.8 | 1.96 / 16.6 / 35.1 | | |
| Local | 0.24 / 3.7 / 9.9 | 0.23 / 3.6 / 8.7 | 0.32 / 8.1 / 18.1 | 0.24 / 3.7 / 9.0 | 0.27 / 4.5 / 15.2 |
| Remote | 2.5 / 10.8 / 21.4 | 2.4 / 11.0 / 21.0 | 3.5 / 21.2 / 33.8 | 2.4 / 10.5 / 20.3 | 2.7 / 19.8 / 263 |
| First use | 3.7 / 14.2 / 4,144 | 3.7 / 13.6 / 25.7 | 5.3 / 25.3 / 41.7 | 3.7 / 1,787 / 5,201 | 3.9 / 40.9 / 8,322 |
| Conflicting | 6.0 / 2,684 / 5,738 | 5.7 / 26.9 / 47.5 | 32.5 / 2,584 / 4,295 | 6.3 / 5,033 / 5,536 | 7.7 / 5,436 / 9,395 |
| Worst node | 2.1 / 19.0 / 44.6 | 3.4 / 21.6 / 31.2 | 6.5 / 34.9 / 51.1 | 0.95 / 3,238 / 5,335 | 4.9 / 2,785 / 7,080 |
| Local grants | 48% | 52% | 44% | 28% | 13% |
| Highest node's memory, of its cap | 19% | 9.6% | 9.7% | 75% | 45% |
| Daemon cores; echo cores | 10.9; 8.2 | 10.6; 7.9 | 17.7; 13.6 | 11.5 | 14.4 |
| Most migrations a second | 376 | 272 | 466 | 152 | 437 |

- The tight cap costs locality: in C only 278 of 382 moved shots became local. Its recovery took 0.52 s after the fence.
- In B2 the conflicting requests queue for seconds, although the non-conflicting ones follow the floor.
- In the 1 s windows just after the start of the other runs, the median idle member used up to 0.39% of a core, and the
  highest 1.2%. H6's window was 20 s.

### What limits the recovery

Full-size `heavy-master` with two holders. D1 to D4 ran for 18 or 24 s on another set of machines, with step timings built in
and a shorter time for the placement. None had a violation.

| Run | Build | Holders' report pass, s | Service back after the fence, s | Other groups' p99 before; during, ms |
|---|---|---|---|---|
| H5 | 52b0e11, which asks for each group | | 3.4 | 14.2; 27.0 |
| D1 | 5c22e0a, one pass ([survey.md](survey.md)) | 1.55; 1.72 | 2.34 | 9.6; 21.0 |
| D2 | 6ca530f | 2.16; 2.23 | 3.06 | 11.1; 21.2 |
| D4 | D2 with writes of 32 KiB, a delay of 1 ms a member and a 128 KiB window. The second holder also did not yield its core | 1.24; 1.67 | 2.42 | 10.0; 22.8 |
| H6 | e79764b | About 1.2; 0.6, by their traffic | 1.42 | 10.2; 27.9 |
| H7 | e79764b, SIGSTOP | | 1.56 | 9.8; 21.1 |
| O | e79764b, ungroupable | | 5.80 | 11.8; 34.6 |

D3 failed: my start time was too early, and the load processes quit before the cluster had formed. I do not know why D2 was
slower than D1 on the same machines; the host took more of their time.

In D1 each holder needed 0.4 s of processor time for its 31 MB of reports. It sent 11,000 packets a second of 2 kB each,
since a timer cut the writes at about 5 kB and each was acknowledged by the link and by TCP. The daemon had 0.4 core and
waited as long for one. I guessed that the yield between slices caused the waiting, but the holder without it was not faster.

After the barrier each holder sent another 5 MB, which took 0.5 s. A node with a merely pending request had reported it, and so
forced a second collection of that group. d8165bc removed that, and 09b068d writes reports in blocks of 32 KiB.

In H6 a holder sent 5,000 to 7,000 packets a second. The faster machine sent 57 MB/s, and the slower one, which set the time,
about 27. Batching shortened the recovery but left other groups' p99 no better. In O one holder's machine had no idle time
for the first half of the pass, during which its load process took 0.4 core; announcements took the last 1.5 s or so.

## 1,000 machines

61aebb2, 1.5 GB caps. 992 machines had one vCPU and 4 GiB. The five voters, the heavy master and its two holders had four.
Above 256 machines the tunnel opens each pair's link on first use and closes it after half a minute; the heavy master and the
holders kept theirs open with a datagram to each machine every 10 s. The load generator was patched to keep those three roles
off the voters, and to set the heavy master's share and the time for the placement. The daemon was unchanged.

All daemons started within 0.4 s. **All were ready after 5.9 s**, in one term and without an eviction.

| | Member, median | Member, highest | Other voters | Coordinator |
|---|---|---|---|---|
| Idle CPU over 17 s, of a core | 0.28% | 0.48% | 0.47 to 0.57% | 9.3% |
| Idle resident memory, MB | 18.9 | 21.7 | 22 to 23 | 34.3 |
| CPU under load A; B | 2.7%; 3.4% | 6.3%; 12% | Up to 5.8% | 13 to 16% |
| Resident memory after load B, MB | 22.7 | 121, a holder | 25 to 30 | 45 (50 during it) |

The idle coordinator's 32.7 MiB is just above the goal of 32 MiB.

Both loads were `heavy-master` for 28 s, with SIGKILL at 9 s. A node's resources and rate were 1/625 and 1/260 of the studio's
in A, and 1/104 of each in B. There was no echo floor, so the CPU ratio under load is not measured.

| | A | B |
|---|---|---|
| Resources; operations a second | 1 million; 10,064 | 6 million; 24,580 |
| The killed node mastered | 4,788 resources | 5,801; 3 million were intended |
| Non-conflicting p50 / p99, ms | 3.7 / 118 | 3.2 / 100 |
| First use p50, mostly with a new connection, ms | 51 | 41 |
| Lock connections of a member at the end, median | 164 | 499 |
| Service back after the fence; after the kill, s | 12.4; 18.3 | 0.46; 5.6 |
| Highest node's memory, of its cap | 2% | 7% |
| Evictions besides the kill | Node 231 | Node 231 again |
| Checked grants | 2,171,085 | 12,114,048 |

**The death of a 3-million-resource master is not measured at this size.** B's holders took only 33,000 locks a second, did
not finish their preload, and so pinned nothing. My timeout then interrupted them and 124 other load processes, 18 s after the
traffic's end. Requests that those left unanswered were not checked for loss.

**A partial partition broke the 30 s promise.** The tunnel lost links between node 231 and some of its peers, but not to the
coordinator. In A a request stalled at second 100.1, node 231 was declared dead at 126.6, and its lease fence ended at 132.0.
Three requests waited 30.7 to 32.1 s, which the checker reports as resumption violations. The kill at second 114 overlapped
with this. Its recovery waited for node 231 too, since the barrier needs every member; the next one took 0.2 s. At this size a
link must be reported as broken for 13.5 s, on top of the time to notice it and the fence. Two more machines lost links near the end
of B. Requests waited up to 27.6 s there, and neither had been evicted when the run ended.

**The checker also reported exclusion and sequence violations, which were clock errors.** I had assumed 100 ms, as on 96
machines. Offsets that I measured between the loads, each over one round trip of about 23 ms, ranged from −187 to +12 ms.

| Exclusion and sequence violations | A | B |
|---|---|---|
| Recorded times, uncertainty 100 ms | 26 | 203 |
| 150 ms | 0 | 17 |
| 200 ms | 0 | 1 |
| Each history shifted by its machine's measured offset, uncertainty 100, 30 or 15 ms | 0 | 0 |

The last row is a stricter check than the first. Measure the offsets before a run.

Three rehearsals on 8 or 9 one-vCPU machines (b41dcee, 6421249) preceded these runs, without a violation.

### The first two attempts

45ed966, 150 MB caps, 999 machines with one vCPU and one with four. Above 256 machines the tunnel opens each pair's link
on first use, which can take seconds. **Both attempts failed before any load ran.**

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
[survey.md](survey.md), [membership-scale.md](membership-scale.md) and [peer-connections.md](peer-connections.md) record those changes.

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
| 4 | bfe44ee | `--resources 2000000 --duration 150s` | 7,265,748 | 0 |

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
| 4 | Power loss of the coordinator, then of a member | Another voter was the coordinator after 0.3 s. They were removed after 6.3 and 5.3 s, and rejoined |
| 4 | 5% loss, 20% reordering and 2% duplication for 25 s | No eviction |
| 4 | Full partition of a voter for 14 s | Only it was removed, after 5.4 s. Its client was told that its locks were lost, and it rejoined |
| 4 | Wall clocks stepped by +1 h and −1 h on alternate machines for 10 s | No effect. The longest acquire of the run took 6.5 s |

In run 4 one voter joined as a member at once, but served as a voter only after 13 s, with an empty log, once the coordinator
had removed and added it twice. It started while daemons of the previous run, with the same key, were still being stopped. I
guess that it learned their state and took its own disk for outdated, but did not confirm that.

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

### The last run before the one-pass recovery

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
| Latency (p99 ≤ 1.25 × the floor), before the failure | p99 11.8 ms against the floor's 10.7 (1.10); p99.9 24.1 against 24.2 | Yes; the peers were not run here |
| Contended latency (≤ 20 ms), revoking every reader | p50 18.6 ms. The p99 was 56 ms in S2, which had no failure | No |
| Bytes per resource | 140 resident bytes per resource with two holders | Within 88 + 64 |
| Memory within the cap | Peak 17% of the cap; largest idle daemon 28.2 MB | Yes |
| Recovery (≤ 1 s; other groups' p99 ≤ 2 ×) | Service back 3.4 s after the fence and 8.7 s after the kill. Other groups' p99 14.2 ms before and 27.0 during | No for the time; yes for other groups |
| Balance (≤ 1.25 × the mean) | 4.84 while pinned, 1.12 after the recovery, 1.15 at the end | Yes |
| A moved shot is local in 2 s | Median 0.45 s; 2,803 of 2,822 moves became local | For the median |
| CPU (idle ≤ 0.5%, loaded ≤ 1.25 × the echo daemons) | 12.4 cores against the echo daemons' 8.9 (1.40) | No |

| Class, including the failure | p50 / p99 / p99.9, ms |
|---|---|
| Non-conflicting | 1.56 / 12.0 / 27.1 |
| Local (47% of the grants) | 0.26 / 4.5 / 12.8 |
| Remote | 2.5 / 14.0 / 28.4 |
| First use | 3.9 / 20.4 / 4,496 |
| Conflicting | 6.6 / 2,097 / 5,234 |
| Worst node | 2.7 / 34.1 / 109 |
| Echo floor | 1.65 / 10.7 / 24.2 |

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

### Ten times the resources per node

245817f, 8 machines, `--resources 50000000 --duration 50s --preload-time 360s`, one node killed. This run failed: the
node with the largest share was refused 41,611 times during the preload, at 66% of its cap, and its load process quit.
Eight nodes reserve 30% of each cap for recovery, where 96 reserve 15%. The other seven held 80 million locks within 63%
of their caps. A master of 6.1 million resources was recovered 2.4 s after its fence. 99,198,881 grants, no violation.
