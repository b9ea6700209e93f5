# Membership at 1,000 nodes

**Problem.** Two starts on 1,000 one-vCPU machines collapsed ([separate-machines.md](separate-machines.md)): handshakes
with the voters timed out, coordinators stepped down, and evictions caused rejoins and more views.

## Reproduction

Plain loopback does not show it, since the voters have whole cores. Two setups do:

- **Starved voters.** `cluster up --nodes 1000 --memory-cap 150MB --fence-method lease` on 13 cores of a shared machine, with
  the five voters moved to one further core beside busy loops.
- **Simulated congestion** (`TestLargeCluster`). Each host handles its messages in turn, at 0.2 ms each, 20 ns for each byte
  of state and 10 ms for each handshake. A new link carries nothing for up to 3 s. These costs are guesses on the slow side.

Single runs. Both versions have the tree-barrier survey and the lighter TLS connections.

| Setup | Before | After |
|---|---|---|
| 3 busy loops | 177 nodes ready after 110 s, 17 terms, 9,206 failed dials, voters' peak 46 to 81 MiB | Ready in 17 s, one term, no eviction, peak 34 MiB |
| 6 busy loops | Not run | Ready in 24 s, one term, no eviction |
| The same, coordinator then frozen | Not run | It alone was removed, 9.5 s later; 810 members were suspended meanwhile |
| Simulated start | No stable cluster after 60 s | 26 to 32 s over four seeds, one term, no eviction |

With whole cores (an idle 32-vCPU guest, three runs each) neither version collapses. The start went from 12.3–15.5 s and 24–28
views to 9.2–10.0 s and 9–10. The idle coordinator went from 15.7–17.3% of a core to 11.2–11.9%, from 42.6–44.9 MiB to
34.3–34.8, and its peak from 58–76 MiB to 35.

The first guess was that encoding the view for each member dominated. The storm was mostly connections: every joiner dialed
all five seeds, gave up after 3 s and redialed at once, so each voter did the whole cluster's handshakes again and again.

## Each rule removed alone

Simulated, seed 1. The backlog is the longest queue of any host. No variant that finished had a false eviction.

| Removed | Start: time, terms, views, backlog | Removal of a silent coordinator |
|---|---|---|
| Nothing | 32 s, 1, 23, 1.2 s | 9.6 s |
| One seed at a time | No stable cluster after 60 s | |
| The seeds' window of redirects | 37 s, 3, 17, 6.8 s | 9.1 s |
| Pacing of views | 31 s, 1, 72, 1.2 s | 17.2 s |
| Compression | 32 s, 1, 21, 1.5 s | 10.7 s |
| The delay before state is repeated | Same | 17.8 s |
| Longer Raft timeouts | Same | 16.7 s |
| The window of announcements | Same | 9.5 s. After a stall the backlog was 2.4 s and not 0.5 |
| Extended deadlines | Same | Same |

The last column depends on which voter wins, since a former coordinator still has its links, so differences of 8 s there are
noise. With cold links and before the window of announcements existed, it was 25.5 s, with a backlog of 7 s and a second election.
Extended deadlines change nothing once the rest prevents the overload. They are the last defense: with ten members that
return one by one over 9 s and one dead, the old rule removed 9 and the new one removes 1.

## Options that lost

| Option | Why |
|---|---|
| Seeds redirect at a fixed 20 joiners a second | 300 joins on a fast network missed the test's 2 s. A window is as safe, and fast where it can be |
| Wait for every member's next renewal between admissions | A second for each view, also when nothing is busy |
| A fixed grace whenever many are late | Delays every real partition, and removes the last stragglers when their number falls |
| Renewing less often in a large cluster | Not built: the coordinator is well under its CPU target, and it would shorten the stall that a member survives |
| An election timeout above a 3 s stall | Not built: every real failover would then outlast the leases |
| A binary encoding of renewals | Not built: JSON is about a quarter of the coordinator's profile, as are the write system calls |

## Memory

A member costs the coordinator about 9 kB of resident memory: a 4 kB goroutine stack, 2 kB of cipher state, and the
collector's slack on both. The reader only reads frames, so its stack does not grow; one dispatcher decodes them, and two
writers serve all members. Replacing the readers with an epoll set would save about 6 MB at 1,000 members, and is not built.

## A single member with broken links

On 1,000 machines, one lost its links to some peers and kept the coordinator. It was removed 32 s after the first request
stalled, which breaks the promise of 30 s: 13 s until the first report, 13.5 s for which a link had to stay reported, and
the lease. The window is now 7.5 s where one member explains all reports, and unchanged otherwise. That would have made it
26 s. `TestMemberWithBrokenLinksIsRemovedInTimeAtFullSize` fails with the old window. The machines' run was not repeated.
