# The rewritten engine against the release

## Problem

The engine was rewritten as roles, TLS moved to `crypto/tls`, and the event loop began to park in the Go runtime. The sum was
meant to stay within 5% of de51638, the release with its lease fault fixed. It does not.

Old and new daemons ran alternately under the new load generator, three times each, on 32 vCPUs that ran nothing else.
The commands are in [performance.md](../docs/performance.md). "After" is dfd1784 at 16 nodes and 2794d5e at 96.

| 16 nodes, `frames` | de51638 | b6d5bb9 | After |
|---|---|---|---|
| Saturated, million operations a second | 4.5–5.5 (2.0 at 34% steal) | 2.6–2.9 | 3.3 (2.7 at 28% steal) |
| p99 at 40,000 a second, µs | 569–705 | 721–815 | Not repeated alone |
| Daemon cores at that rate | 1.46–1.64 | 1.68–1.81 | Not repeated alone |
| p99 beside three other clusters, µs | 795 (4,194 and 4,850 with steal) | | 926, 942 (6,619 with steal) |
| Migrations a second | 41–72 | 226–238 | 221–229 |
| Recovery of 3 million resources, s | 0.48–0.56 | 0.75–0.78 | 0.65–0.77 |
| Other groups' p99 meanwhile, ms | 1.4–3.9 | 9–23 | 6.7–25 |
| `BenchmarkLockUnlock`, two nodes, batches of 64, ns | 813–1,066 | 1,503–1,957 | 1,451–1,720 |
| `BenchmarkRecovery`, 96 nodes, the holder's seconds | 0.19–0.20 | 0.30–0.34 | Not repeated |
| Its p99 step, µs | 111–122 | 1,116–1,235 | Not repeated |

| Others; performance.md has the new figures | de51638 |
|---|---|
| 96 daemons, `mixed`: p99; cores; no network | 1.7–2.0 ms; 15.3–15.6; 17% |
| Shots that became local; mastery over the mean; idle daemon | 1 of 64; 1.09–1.10; 23–24 MB |
| Release to grant; writing an asset that all hold, p99 | 1.5–1.7 ms; 11–21 ms |
| Saturated, `mixed` | 4.4–4.5 million (2.0 with steal) |
| Comparison with other services: exclusive; its p99; 95% shared | 1.96–2.20 million; 0.83–0.92 ms; 1.99–2.42 million |
| `stalls`: other nodes' p99; p99.9; late frames | 1.4–1.7 s; 2.8–3.0 s; 4.7–5.6% |
| `stale-reports`, `mixed`, run side by side: migrations a second | 433–478, falling to 144–159 |
| Bytes: `frames`, `versions`, `tiles`, `uuids`, `source-trees`, `mixed`, `flat` | 79, 277, 188, 276, 251, 215, 270 |
| Go, synchronous; embedded | 105–149 µs; 2.2–3.2 µs |

## What was tried

Each by itself, saturated on 16 nodes unless stated.

| Change | Result | Kept |
|---|---|---|
| Hide a busy loop's epoll descriptor from the runtime's poller, where each packet woke a second thread | 2.8–3.0 to 3.2–3.4 million; 17.3 to 14.1 cores | Yes |
| One input budget for each iteration, half as large; an imported lock counts its cache misses | The same throughput. It bounds a step's work; the step's time was not measured again | Yes |
| Socket chunks of 4 KiB for 512 bytes | 3.1–3.4 million | No |
| No link pacing | 3.2 million. `job-launch` on 96 daemons: p99 19–22 ms against 19–20, at equal CPU time | No: loopback cannot show its gain |
| Bulk credit of 8 KiB for 32 | Other groups' p99 3.9–20 ms against 2.3–4.6, at 5 million resources | No |
| Profile-guided optimization | `BenchmarkLockUnlock` 998 against 985 ns, as minima on a loaded machine | No |
| No work counter in `arena.Get` | 952 against 1,029 ns, likewise | No: every bound on a step uses it |
| End a client's interactive status at its first burst | A scheduler test failed: scanners got 137 requests in flight, not 32 | No |

## What remains

No single cause. In profiles on a loaded machine, an operation takes 2.3 times as long in TLS, and 1.7 times in message
dispatch and in client requests. A quarter of the engine's time encodes, decodes and copies messages. Migration is 7% of
the daemon's samples at studio load, against 2%.

With each daemon pinned to one core, the open-loop p99 is 2 to 6 ms, against 0.9. The first guess was that small groups
move too readily, but it is the same with remastering off. `crypto/tls` allocates for each read, so the garbage collector is
the next suspect. The run with `GOGC=400` shared an overloaded machine and shows nothing.

The highest mastery on 96 daemons reached twice the mean in short runs with `mixed` names. The cause was not found.

Loftlock's exclusive throughput in the comparison was 1.47–1.61 million after a longer warm-up, in a run without the other
systems. A last run with 11 to 67% steal gave 0.95–1.07 million against sharded Valkey's 1.17–1.22.

## Compatibility with a0055ae

A model that wrote none of the code tried these against the daemon of 14a2a5b, on local clusters, once each.

| Tried | Result |
|---|---|
| Clusters of 1, 3 and 7 nodes that a0055ae (format 2) and b575e8e (format 1) had created and stopped, each started twice | All serve with their voters, and epochs and sequence numbers rise |
| `go doc -all` of the four public packages | No declaration was removed or changed |
| a0055ae's Go examples for the client, `pathlock`, ranges and `lockcache`, built from a0055ae | They work. The example of `embedded` was not run |
| Its Python examples, with both versions of the package | They work |
| Its 66 Python tests other than those of the installation and the scripted daemon | They pass |
| The commands of its introduction, with both programs; its `locks` listings, `drain` and `remaster pause` | They work. A killed daemon's lock is granted after 5.7 s, since the cluster now waits for a successor |
| Its `run` against flock(1) on a new mount | They conflict |
| Its `mount` | **Reads and writes work, but `flock` fails with `ENOLCK`.** The link's messages have changed. Its manual requires equal versions, and the changelog has the step |
