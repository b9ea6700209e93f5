# The load generator

## Problem

The number that matters is a p99 near a millisecond, measured by 96 load processes that share the daemons' cores and
that a fence may kill. The generator must add little, lose nothing and not flatter the product. All figures below are
single runs on a 32-core virtual machine that had other load.

## Pacing

Lateness of 1,000 Poisson wake-ups a second on one processor (`BenchmarkSendDelay`):

| Option | p50 | p99 |
|---|---|---|
| `time.Sleep` | 565 µs | 1,139 µs |
| A timerfd in the runtime's poller (chosen) | 70 µs | 545 µs |

Spinning was ruled out: 96 spinning processes need 96 cores. The remaining lateness is the machine's wake-up time. It is
part of every latency, and of the echo floor, which uses the same pacer; `send_delay` reports it.

## Statistics after the run

The first design kept histograms in each load process. A killed node would have lost its figures, and a window such as
"during the recovery" is known only afterwards. Now a request's record carries its lateness and activity, a grant's
carries its path, and every figure is computed from the files. Runs on separate machines need no other code.

## The echo floor

Echoing every client message would double the floor's traffic, since a release gets no reply, and so raise the floor in
the product's favor. The echo replays releases as one-way messages. It runs after the traffic, not beside it, so that
both have the cores to themselves. The cost is that other load on the machine can differ between the two: one 16-node
command gave 4.7 ms against a floor of 2.4 ms on a busy machine, and 1.2 ms against 1.1 ms on a quieter one.

## Wrong guesses

- **A closed loop over the studio mix saturates the daemons.** It did not. With 4 nodes and 64 tasks each, the tasks
  piled up behind four directory locks: 315,000 operations/s, with a p99 of 149 ms for conflicting requests. That measured
  one lock's handoff time. With at most two such tasks per node, the same command gave 889,000 and 15 ms.
- **Filling every node and then killing 3 of 8 exceeds the recovery reserve.** A dead node's own locks end with it, so
  with equal load each death frees about as much as it takes away. Killing 2 of 6 that way left no group unmastered. Neither
  did 3 of 8 when the victims first released their scans, as long as the held locks took half of the cap. With twice the
  cap the victims hold mostly the survivors' groups, and 555 groups were unmastered until the release.
- **All granted requests are load.** With `--faults`, each restarted node's preload turned a rate of 4,000 into 21,747.
  Only the traffic counts now.

## Kept unflattering

Sequences have 24 to 480 frames and assets 1 to 40, so many groups are partly filled. Hot shots have held locks, so their
groups cannot expire and reappear at the new user without a migration. Half of the playback goes to sequences that the node does not hold.
