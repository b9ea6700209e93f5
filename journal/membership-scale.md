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

With a waiting goroutine for each member, a member cost the coordinator about 9 kB: a 4 kB stack, 2 kB of cipher state, a
buffer, and the collector's slack. Idle, with `cluster up --nodes 1000 --memory-cap 150MB --fence-method lease` on 10 cores
of a shared machine, built without cgo, in samples of 10 s:

| Reading of the members' connections | Runs | Resident MiB | Of a core |
|---|---|---|---|
| A waiting goroutine for each | 1 | 32.5 | 13.5 to 14.1% |
| One goroutine polls, reads and dispatches | 1 | 26.7 to 27.3 | 10.3 to 11.4% |
| **An epoll set starts a reader when there is input** | 2 | 28.6 to 29.7 | 13.6 to 15.4% |

The second lost although it is the cheapest. In the connection storm below, two of its four runs collapsed, with at least 51 and 426
members declared dead for missed renewals. The likely cause, which was not isolated: it took each member's whole backlog
in turn, so a round grew with the lag, whereas readers that queue for the dispatcher take turns with one frame each. Those
runs also examined all reports of broken links at every plan.

## Broken links

On 1,000 machines, one lost its links to some peers and kept the coordinator. It was removed 32 s after the first request
stalled, which breaks the promise of 30 s: 13 s until the first report, 13.5 s for which a link had to stay reported, and
the lease. A window of 7.5 s for a single member left three holes:

- Overload, or any other report, selected the window of 31.5 s. Now only many suspensions or many lasting reports do.
- Each stall of the coordinator above a second restarted the count, without limit. Gaps are now measured on the member's clock.
- A first connection had 14 s, and the window, which tolerates the same slowness, came on top. It now has 9 s.

Real daemons with `lease` fencing ran on 10 cores. Routing rules in a network namespace dropped the traffic between each faulty
member and 20 others, some of which then requested many new locks. The stall was SIGSTOP of the coordinator for 1.05 s (96 nodes)
or 1.5 s, with 4 s between. "Before" used proxies and a lighter load. Single runs; the longest wait of a request:

| Nodes | Faulty members | Before | After |
|---|---|---|---|
| 96 | 1 | 14.5 s | 13.6 s |
| 96 | 3 | 32.3 s | 19.7 s |
| 96 | 1, with stalls | Not served after 94 s | 20.3 s |
| 1,000 | 1 | Not run | 23.2 s |
| 1,000 | 3, with stalls | Not run | 25.1 s |

An earlier version took 32 to 38 s at 1,000 nodes with five times these requests, which saturated the cores: 14,000 to 20,000 of
60,000 waited over 9 s. That was not repeated, and neither was the run on separate machines.

The simulator's congestion has no lock connections, so false reports were sought in a storm: 991 of 1,000 daemons on the 10 cores
each requested 60 new locks at once, which takes 37 s or more and suspends members a thousand times.

| Long window when | Runs with a false eviction for broken links |
|---|---|
| Overloaded, or several members reported (before) | 0 of 4 |
| Many links have been reported for 3 s | 2 of 4, one voter each; 0 of 3 with the polling goroutine above |
| **That, or many members are suspended** | 0 of 4 |

The guess that congestion always shows as many reports was wrong: suspended members report nothing.

| Option that lost | Why |
|---|---|
| One short window for any number of members | It would remove 20 healthy members when 20 links are slow for 10 s more |
| Suspend a reported member, so that its lease ends during the window | Not built: a false report would stop a healthy node |
| Have both ends of a reported link test all their peers | Not built: it would show the faulty end, but opens up to 2,000 connections during congestion |
