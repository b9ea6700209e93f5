# A benchmark with a studio's names, job launches and stalls

**Problem.** Every figure came from one naming convention, the one that grouping was designed for, at a steady rate. The benchmark
could not show what other names cost, what happens when all nodes start a job, or that a healthy node was suspended.

## Names

| Convention | Source |
|---|---|
| Shot, task and version before the frame | The description of the `fakeshot` package |
| A UDIM number that further text may follow | Unreal Engine's `UdimRegexPattern` |
| `.exr.part` while a frame is written | MoonRay's page on checkpoint file output |
| Tile coordinates in the name | OpenBuildings' help on tiled rendering |
| Digests below directories named by their first digits | GitLab's artifact registry |
| A version or color space after the frame, `mkstemp` suffixes, UUIDs, package trees, OCFS2 and GFS2 names | General knowledge, not checked against a document |

The sources were read as excerpts. The shares in `mixed` are a guess; no studio's tree was available. A shape is chosen for each
sequence by a hash, so the files and the traffic are those of `frames`. A digest of the held locks, placements, 20,000 tasks and
their names, for each earlier scenario and shape, was the same before and after the change.

The load process used to compute group keys to place each group once. That cannot work against another version's daemons, so it
now places every file whose name has no plain frame or inode number. It leaves out the directories that sequences share: pinning
them would give the heavy master a tenth of all files on top of its share.

## Baseline

Daemons of b52b25e with only the fix for lease starvation, 8 nodes on one 32-vCPU guest, one run each, no violation, refusal or
suspension. **The load average was 140 to 250 from other work, so times are inflated and vary by several times between runs.**
Bytes and shares depend little on that.

```sh
loftlock bench --daemon-binary OLD --echo-duration 0 --names NAMES FLAGS
```

| Flags | Figure | `frames` | `mixed` |
|---|---|---|---|
| `--scenario footprint --resources 240000 --memory-cap 150MB` | Bytes per resource, daemons' count; kernel's | 78; 94 | 235; 256 |
| `--duration 30s` | The same, with two holders | 145; 158 | 381; 376 |
| | Local grants; acquires without the network | 57%; 55% | 36%; 28% |
| | Hot shots that became local; median time | 24 of 24; 0.43 s | 9 of 24; never |
| `--scenario heavy-master --duration 12s` | Recovery of about 320,000 resources | 0.87 s | 3.6 s |
| | Late playback frames | 5.7% | 18% |
| `--scenario job-launch` | Acquires without the network | 23% | 18% |
| | `job_launch` p50; p99; p99.9, ms | 5.8; 84; 135 | 4.9; 45; 66 |
| | Worst node's p99, ms | 112 | 58 |
| `--scenario stalls` | Recovery; late frames; p99 of unstalled nodes | | 3.3 s; 8.1%; 1.9 s |

In `stalls` the recovery lasts as long as the bystander's 3 s pause. The job launch's latency here is mostly the machine's load.

The extremes, with `--resources 240000 --rate 8000 --duration 3s`:

| Names | Bytes per resource, two holders, daemons' count | Without the network |
|---|---|---|
| `small-directories` | 440 | 10% |
| `one-directory` | 434 | 11% |
| `shared-directories` | 391 | 9% |
| `ocfs2` | 318 | 11% |
| `binary` | 286 | 13% |
| `gfs2` | 210 | 25% |
