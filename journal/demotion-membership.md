# Deciding demotions

The engine can take over a silent member's shards and groups ([takeover.md](takeover.md)). Membership has to decide that within a second, never
during the member's service lease, and without changing who is fenced.

## Evidence

The detector's probes have rounds of 0.5 s, and their history counts toward a death, so a report that started them could hasten a fence. Demotion
has its own pings. The coordinator pings first, over its existing connection, so that a false report costs the other voters no handshake.

The first version planned a change after every ping report, and each plan evaluates the detector. In a simulated partition of 40 of 128 members, a
handover then removed a node that the test requires to stay. Pings now cause a plan only if exactly one member is silent, and that test passes.

## The service lease

A lease of 0.75 s that is renewed every 0.5 s, just before the periodic quorum check, needs no further Raft message. A renewal that would be
answered too late starts a check of its own. Idle members get the lease too, with gaps, because a master narrows its claims only under it.

The membership simulator, with its model of a slow coordinator (200 µs for each message), all members busy, and one seed:

| Members | Time without a service lease | Demotion known to all | Coordinator demoted |
|---|---|---|---|
| 96 | 0% | 0.83 s | 2.1 s |
| 500 | 0% | 1.03 s | 2.9 s |
| 1,000 | 11% | 1.43 s | 3.6 s |

A new coordinator waits a whole lease. Votes could carry the time of the last heartbeat, but the pings take 0.5 s of those 0.83 s anyway.

## When to promote

The first version promoted after 0.3 to 0.5 s of steady renewals, and demoted at any time. That had two faults:

- Shards that are incomplete at a demotion wait for the promotion. With one stall after another, the longest wait was 5.9 s instead of 3.0 s.
- Each view restarts a rebuild. Promoting at once made that worse: a simulated member that ran for 0.1 s in every 2.6 s held up another's recovery for 45 s.

So a member is promoted as soon as it answers, and a live one is not demoted during a rebuild. Taking "every member has finished" for the end of a
rebuild was wrong: a new coordinator never hears that from the silent old one. One finished member is enough, since the rounds end with a barrier.

`loftlock bench --scenario stalls --nodes 8 --resources 60000 --rate 8000 --names mixed --echo-duration 0 --duration 60s --lock-ancestors` gave these
counts of non-conflicting requests over 0.2 s, with the longest wait. The machine was overloaded, so only large differences mean anything. Runs of the
final rules with seeds 2 and 3 had a median of 0.15 to 0.57 s with and without demotion, and are left out.

| Seed | `demotion = false` | Steady renewals | At once | At once, none during a rebuild |
|---|---|---|---|---|
| 1 | 14,944, 3.0 s; 15,423, 3.5 s | 9,788, 5.9 s | 9,382, 4.3 s | 8,385, 3.5 s |
| 2 | 12,207, 3.2 s | 13,653, 3.7 s | 13,499, 3.3 s | |
| 3 | 13,541, 4.2 s | | 9,769, 4.3 s | |
| 4 | 9,611, 3.2 s | | | 9,052, 3.5 s |

## Several failures

Only a sole absent node has a witness. Demoting a stalled member beside an unfenced one would take its shards out of service until that fence, so a live
member is demoted only if no other is silent.

## Disk faults

Leases need no disk, so a voter does not notice a full or hung one until it writes. With that fault on most voters, a stall of 3 s made them append a demotion,
and every lease expired. A periodic write would leave a window of its period. Instead each voter rewrites its state while it pings, and confirms the silence
only after that. A disk that fails between a demotion and its promotion, or the change that forgets it 60 s later, still stops the voter like any other change.

## A cost

In 3,600 simulated runs with 30 or 50% packet loss on one node and another's death, the wait exceeded 23 s in 11 runs without demotion, in 18 with the
first version, and in 25 with all members busy. The median rose from 10.1 to 10.3 s, and no healthy node was fenced. The cause is not established.
