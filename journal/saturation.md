# A lack of CPU time caused elections and fences

## The problem

2,000 daemons on too few processors collapsed while they opened their connections, and did not recover ([time-breakdown-farm.md](time-breakdown-farm.md)). This shows the same on three cores:

```sh
taskset -c 14-16 loftlock bench --scenario studio --nodes 300 --workers 220 --racks 4 --resources 300000 --rate 3000 --memory-cap 256MiB \
    --warmup 2s --duration 10s --fence-method lease
```

The idle daemons take 40% of those cores, and the traffic needs more than the rest. The coordinator gets the share of one process among 300: 3 to 5% of a core.

I expected the handshakes to fill the profile. They were 5 to 12%, and with their garbage about twice that. The logs showed the cause: members got answers to renewals that were
**up to 28 s old**. The coordinator read each connection in order, so once it fell behind, the delay grew without limit and no answer carried a lease. Everything that followed added load:

| Reaction | Cost |
|---|---|
| Voters probe the late members | A handshake each, and scans of the kernel's socket table: 12% of the cores |
| Members replace their silent connection, and ask the other voters | Handshakes on the voters, whose quorum checks are then late |
| The coordinator hands over, for those checks or for members that it misses | Every member connects again |

## The runs

One run each, in this order. Other jobs used the same cores at times, so only the kinds of failure are comparable.

| Change | Start | First locks | Traffic | Handovers | Healthy nodes dead |
|---|---|---|---|---|---|
| None | 44 s and 936 suspensions, without the benchmark | No grant for 35 s; 2,144 suspensions with the start | Not reached | 2 | 0 |
| The newest renewal first, the backlog delays suspicions, scans only for a link's ends, a working connection stays | 28 s, 3 suspensions | 21 s, none | 707 suspensions | 1 | 0 |
| A late lease slows the dials | 49 suspensions | None | Collapse | 3 | 174 |
| Members wait for a connected coordinator; a renewal without a lease counts | 44 s, 277 suspensions | 37 s, none | Collapse | 6 | 148 |
| Overload counts late members, not suspects; starved voters keep their coordinator; no dials without a lease | 41 s, 49 suspensions | 40 s, none | About 600 suspensions, and one lost quorum | 0 | 0 |
| Late timers lengthen the elections' timeouts | 29 s, none | 26 s, none | 830 suspensions | 0 | 0 |
| The same, beside more work of other jobs | About 1,150 suspensions | None | About 450 suspensions; stopped after 170 s | 0 | 0 |
| And new lock requests wait while the lease is late on a starved node; beside that work too | About 970 suspensions | None | About 1,120 suspensions, and one lost quorum; stopped after 170 s | 0 | 0 |

The last change showed no gain, and was dropped. The deaths in the middle were my own fault: the backlog kept members from being suspects, and so the rule for overloads never started.

The slower dials have a price. After a late lease of any cause, such as a cut or an election, a node of a cluster above 64 needs five or six renewals to dial at its full rate again.

## Not built

- **Threads with a low priority for handshakes.** A starved thread that holds one of the runtime's processors delays each collection, and so the whole daemon.
- **A higher priority for voters.** It matters only where many daemons share a machine, and needs root.
- **A node resumes if it returns before its fence acts.** The fences that were reproduced, here and [for a flapping rack](bug-flapping-rack-loses-a-node.md), were wrong verdicts, and those are fixed. Every rule for
  restarts and joins relies on a death being final.
- **Resumed handshakes with a ticket key from the cluster key.** Resumption saved under a tenth ([peer-connections.md](peer-connections.md)).

What remains is a coordinator that cannot answer each member within 4 s. Members are then suspended, which ends their load. In such runs a third of the time is Go's monitor thread and
scheduler, which keep polling while a process's other threads wait for a core.

## The coordinator's 900 MB

In the simulator, 2,000 nodes that start together get 146 MB from their coordinator: 71 MB of whole states, 65 MB of changes, and 10 MB of the rest. That is 73 kB for each member.
A real coordinator wrote 196 and 199 MB to its sockets and its disk while 1,600 mock workers joined 400 servers, and in the next 5 s.
The 900 MB were those of a machine with ten servers and a tunnel, in the run that collapsed. A state that is unconfirmed for 3 s is sent again for each request that asks for it, which a
backlog of old requests would multiply. That is a guess; such requests are now skipped.
