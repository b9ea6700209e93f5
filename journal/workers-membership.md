# Membership of 1,600 workers

Every change of membership used an epoch, was sent to every member and stored by each, and waited for every recovery. The detector probed each
suspect, 48 new ones in each round, so 1,600 deaths would have taken 17 s before the last first probe. Only 256 departures were kept.
The figures below are from one run each, on an AMD EPYC guest whose load average was between 100 and 200.

## The table

- **A protocol of its own for workers** would have repeated succession, restart proofs, clones, idle members and inherited agents.
- **One list with a role** makes each of about forty loops wrong until it gets a filter, and a plan for the servers costs as much as one for all.
- **The same records in a second list**, with its own version and its own planner, was chosen. The loops about shards, voters and recoveries see only
  servers. Those about leases and fences use `AllRecords`.

Each worker has the whole table, because `status`, listings and `WatchMembership` need the other workers' names. That costs it about 1.5 MB, by calculation.

## The detector

A probe of a silent worker only shows whether the coordinator is at fault. So the voters probe 32 suspects, which decide for the others of their site.
A mass failure waits 9 s instead of 6 s, and up to 12 s while others of the rack or site return. That made every preemption 3 s slower than in the release.
The 9 s are for a link that may return, so they were later limited to a failure that leaves under a quarter of the rack or site, and to a slow or new coordinator. The table is from before that.

| Simulated, 400 servers and 1,600 workers | Time |
|---|---|
| All workers join | 5.1 s, in 9 changes |
| The longest join, with a loss every 2 s | 0.43 s |
| 640 workers vanish, until the last is removed | 9.9 s |
| 1,599 workers and the coordinator vanish | 13.1 s, and 15.7 s while each worker's timeout started with its call |

With 1,000 real daemons on one machine, each collapse began with a handover under a shortage of CPU: the reconnections added load, and workers that were
only late were then fenced. Above 256 members a handover now needs a silent path or 48 s of evidence, and a worker of a mass failure is not declared dead
for its age while suspects of its site answer. The first version rotated all answering workers out of the sample, and then fenced them.

That was not enough for 2,000 daemons on 90 machines. The workers' first lock connections saturated the servers for 10 to 25 s. The probes' own handshakes then failed, so
there were four handovers, and several hundred healthy nodes were declared dead. No probe tells such a node from a lost one, but its peers' late renewals do.
While those continue, verdicts and handovers now wait for up to 2 minutes.

The seeds found three faults. A worker that was removed for broken links was never asked for its proof, since the coordinator keeps no workers' addresses.
An only voter waited for ever for a vanished worker to confirm its disk; it now declares that worker dead. And while epochs were exhausted, each plan
reset a refusal that then started new probes, so duplicated messages multiplied. 1,500 further seeds passed.

## The coordinator's CPU

`BenchmarkCoordinator` first ran 2,000 real members in one process. They starved each other, and the coordinator demoted and promoted them several times a
second, which sustained the overload. That led to three changes: other workers get changes in batches, hints are stored with the next write, and a worker that no server
reports is demoted late. The members are now mocks that share one decoded state.

| Change | Steady | One replacement every 2 s |
|---|---|---|
| With those, and without scans of half-open connections for workers, which took over half of the time at 100 members | 49% | 58% |
| Renewals and grants as CBOR: 8 µs instead of 23 µs for one pair | 32% | 44% |
| A worker renews twice a second only while it may have delegations | 23% | 39% |
| No plan for each refused connection of a worker | 24% | 35% |

About a quarter of the rest is system calls, which on loopback include the receiver's half of TCP. Workers that all use delegation cost the second row.
Relays would divide the number of messages by the size of a rack, and were not built. A longer service lease would halve it, but delays each demotion by 0.5 s.

## Numbers and fences

- **A random number** needs no protocol, but is unreadable.
- **A replicated reservation** costs a commit for each joiner.
- **A reservation in the coordinator's memory**, checked with each request, was chosen. A stored number is only a preference, since an image may contain one.

A joiner waits for any pending fence that shares its name, address or machine ID. Equal names are common on one host, so a name was first ignored once both nodes
had run together. Two workers of one image with `plug = "{name}"` then fenced each other, so a name that a device uses is now unique.

`missing_as_off` would also accept a mistyped plug, so a deletion counts only if the device knew the machine. Of the agents whose source was read, only two have a complete
`list`. That rule was built (9dea34dc) and removed again: a renamed machine looked deleted, and so counted as fenced while it ran. A wait for `fence ack` costs
only time. A safe rule needs an agent that addresses the machine by an identity which a rename keeps, and a custom agent can do that.
