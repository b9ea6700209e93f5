# Shard backups

## Problem

A moved shard was rebuilt from the reports of all members. A certificate let it create groups meanwhile, but a rebuild or a takeover needed every report, since any member might be a user.
So one silent worker stopped each group that had lost its master and its directory, and each replay that needed one, until its fence. In a rack's loss that held for every group of the rack's
masters in the rack's shards. A certificate was also valid for one epoch only, and its filter hid a few percent of the new names.

## Options

| Option | Outcome |
|---|---|
| The master keeps the user set too, and a witness covers the masters of the directory's rack | Not built. The next owner needs the report of every other server, so a second silent server stops the shard. The witness would need whole entries anyway |
| A chain: only the backup sends results | Not built. It saves one of two extra hops. But the owner cannot tell which results a silent backup has passed on, and a lookup carries a request that must not reach a master twice in one epoch. Neither a bypass nor a new backup could then repeat them |
| The owner holds each result until the backup acknowledges | Chosen. The link's own acknowledgement serves, and the epoch in each frame already keeps an owner from hearing a backup that has a later view |
| Raft records that a backup is complete, and only such a one is promoted | Not built. Each refill would take a change of the replicated state. The backup knows whether it is complete, and the round of reports is a safe fallback, so no other node needs to know |
| A join or a drain first makes the new owner the backup | Not built. It takes two views. The new owner fetches the entries from either node of the last pair instead, with the code of a refill |
| Masters answer "no such copy", and confirm their generations after a promotion | Not built. The existing round, asked only of the servers, finds the same: a master drops its unfinished copies and reports the rest. No lookup waits for it |

## A silent backup

The first version waited for the demotion of a silent backup. That doubles the share of lookups that one stalled node delays, to two thirds in a cluster of three, and has no bound
while a demotion is impossible or only one link is broken. An owner cannot simply go on: its backup cannot tell a dead owner from one that has dropped it. Three copies with a quorum of two
would triple the memory. So a third server, the arbiter, stores one number for a shard. A lookup now waits 0.3 s for a silent backup.

The price is that a failover needs the arbiter too. If a share p of the servers fails across all racks, p × (2p − p²) of the shards lose their copy instead of p². A rack's loss costs none.

## The model

`recovery/model_test.go` has one group, four servers, two failures, skipped views, demoted nodes that keep running, refills, bypasses, claims, and results that are held, late or lost.
It finds a counterexample without each of 14 rules. One was new: **a demoted master must doubt the owners of views that it has skipped.** Until now a takeover needed that master's report, so it
had seen each owner that could take a group from it. `-large` adds scenarios with millions of states.

The simulator found two bugs that the model's atomic steps hide, each within 300 seeds:

- **`Superseded` passed a held `Create`.** The demoted master then kept a copy that it later reported. Holding `Superseded` too is wrong, since a master takes any later frame of its directory as proof that it knows
  all takeovers. A takeover now waits while a result for that master is held.
- **A master discarded a doubtful copy while its commit was under way.** An inherited shard decides commits before the reports, so the entry named a master without a copy for ever. The master now gives that generation back.

## Limits on held results

A fixed bound of two credits for each backup made bursts of 300 to 1,100 first uses back off. The bound now applies only while the backup is silent or the owner is short of memory.
A copy for which no result waits is given up when its silent receiver has no credit left, so a long silence costs a refill and no memory.

## Measurements

These are from a machine whose cores were several times oversubscribed, one run each unless a range is given. Latencies from it are noise.

| Cost | Before | With backups |
|---|---|---|
| A first use on four engines in one process: time; packets | 5.4–6.1 µs; 1.5 | 8.5–9.9 µs; 3.5 |
| Bytes for each resource, `--names mixed` | 189.3 | 193.3–193.7 |
| Anonymous memory of an idle daemon among five | 6.5 MB | 6.1–7.3 MB |

Requests to a known master are unchanged. The Raft entries that the voters keep grew by about 30 kB for each demotion in a small cluster, until `BackupMoveList` got its own encoding.

| Share delayed by 1.5 s | Before | Backups alone | With rebuilds that lack several users |
|---|---|---|---|
| `rack-loss`, 16 nodes, `--names mixed` | 12.6% | 14.9% | 0.5% with 24 nodes |
| The same with 4 workers, one of which fails too | 11.8% | 11.4%, 12.1% | 4.4%, 12.8% |
| `rack-loss`, 12 nodes, frames, `--fill 0.55`; no refusal | 11.1% | | 11.8% |
| 11 of 48 servers lose power, with `rack` | 9.5% | 12.5% | |
| The same without labels; only new names | 16.2%; 21% | 20.7%; 17% | |

Backups alone gain nothing in these runs. Nearly all of the delayed requests are for groups that the rack both masters and uses, and which groups those are varies from run to run.
What backups give is the precondition of the last column: the takeover of a group whose directory has failed too, without the reports of the rack or of silent workers.
In the instrumented runs of that column, no shard fell back to reports.

## The trade

A quiet machine with 32 vCPUs ran da295f6 and fa62d5c5 alternately, four times each. The second has more changes than the backups.

| `--nodes 48 --resources 1500000 --rate 60000 --memory-cap 150MB --names mixed --duration 8s` | da295f6 | fa62d5c5 |
|---|---|---|
| Acquire, p50; p99 | 309–410; 868–1,147 µs | 350–418; 1,163–1,368 µs |
| The echo floor's p99 | 623–795 µs | 614–741 µs |
| First use, p50 | 506–668 µs | 774–918 µs |
| Operations for each CPU second of the daemons | 13,200–16,100 | 12,200–13,800 |
| Resident bytes for each resource | 224 | 221 |

So the steady p99 is about 32% higher, and the CPU does about 15% less. Both miss the bound of 10%. In return, `rack-loss` with 32 nodes, `--resources 1000000 --rate 30000 --names mixed --duration 15s`,
delays 0.44 to 0.78% of the requests by 1.5 s, against 4.2 to 7.0% before the backups and the write intents, and its p99 is 9 to 111 ms.

A count of messages on 12 nodes found nothing to trim. Of 2,265 reads a second, about 350 were a logged change or its acknowledgement. Removals already travel with other traffic, and Raft is idle.
Nine in ten of those lookups only added a user to a group that existed.

**The best design for removing the round trip** followed from that. [early-forwards.md](early-forwards.md) has the variant that was built:

1. The owner forwards such a lookup at once if the master is outside its rack, and logs the user lazily. Creations, migrations, claims and masters in the owner's rack wait as today.
2. The master keeps the users that it has been forwarded until the owner, in a later `Forward`, names a position of the log that the backup has passed.
3. The master's report in the next round has those users. Until then the next owner does not rebuild that group or take it over.
4. A group whose master is lost before that report, and so in a second rack, needs the reports of all members. The loss of one rack never does.

With r racks, that removes about 0.9 × (1 − 1/r) of the round trips.

## Servers of several racks

Silent servers of different racks were demoted only after 4.5 s, since their shards then had no certificate. One further server thus delayed the demotion of a whole rack. The coordinator now counts the
shards that have lost their copy, and does not wait if those are at most an eighth. With a quarter, which covers two of nine servers, one pair of link faults in `TestFaultPairs` took 26.8 s to recover instead of under 26 s.

## Checks

About 40,000 new seeds of nine seeded tests ran with the backups and the write intents, and one failed. In seed 703,058 of `TestSeeds` only one server is left, so it has no backups. Its heap has 334 kB and its resident
cells 252 kB of a cap of 635 kB, so `createGroupForLookup` refuses an entry, and the releases that would free the heap wait for that entry. That is open.

## Not built

Value blocks and splits are not kept in the shards. Each store would wait for the directory and its backup, and each grant of PW or EX would need a record there, since a dead writer makes the block invalid.
