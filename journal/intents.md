# Rebuilds that lack several users

## Problem

A claim bounded only the master's own clients. So a group waited for the fence if its master and any other user were silent, and no writer was ever served.
When 11 of 48 nodes in one rack lost power, 13% of the non-conflicting requests waited over 1.5 s. Half of those were writers of their own frames.

## Options

Before a user in the master's rack gets a lock, a node outside that rack must know enough to avoid it. The options differ in how much of that they say in advance.

| Option | Outcome |
|---|---|
| The directory records each user's intent, from its lookups | Not built. Each intent must be repeated with every lookup and survive migrations, and a worker's first write of a file crosses its link twice. The master already sees every request |
| One bit for each user | Built as one bit for each group, the read-only claim. A user's bit says no more while any user may be missing, and it takes memory for each of 1,600 |
| The claim covers all users' writes | Built as `AnyWrites` |
| The claim covers the master's rack, and also its reads | Built as `DomainWrites` and `DomainLocks`. Only this serves writers |

`TestSilentRackDelaysFewRequests` runs the studio's traffic on 16 simulated nodes in 4 racks, and silences one for good. Each variant ran seeds 1 to 3.

| Variant | Jobs that wait for the fence without a conflict | Packets for a grant, before the failure |
|---|---|---|
| Before | 16.1, 13.9, 12.7% | 2.20, 2.13, 2.13 |
| Read-only claim | 8.9, 5.9, 5.2% | 2.34, 2.24, 2.28 |
| All users' writes | 6.7, 8.6, 5.5% | 2.19, 2.14, 2.22 |
| The rack's writes and locks | 5.2, 5.4, 4.0% | 2.26, 2.13, 2.23 |
| All three (chosen) | 4.3, 2.0, 2.0% | 2.39, 2.35, 2.40 |

Each serves other groups: the idle ones, those that silent workers use, and the busy ones. The share of requests that take longer than a lookup rose from 5.6 to 7.5%.
At this size each idle group is overwritten every 12 s, and pays for its read-only claim each time. At the studio's size that is every 4 minutes.
A cluster without racks and workers keeps the old claim, so its steady figures cannot change.

What still waits are writers in groups that the rack reads, and the next editor of a shot that the rack was editing. Serving those needs a message to another rack before each of its grants.

## Real daemons

Other work kept the cores 75 to 86% busy. "Before" has shard backups. Each figure is one run, and gives the survivors' non-conflicting requests that waited over 1.5 s.

| Failure | Before | After |
|---|---|---|
| 11 of 48 nodes in one rack lose power | 11.2% | 0.0, 0.0% |
| The same with fences of 45 s | 13.0%, without backups | 0.1% |
| The same nodes without `rack` | 18.8%, without backups | 17.7% |
| `bench --scenario rack-loss --nodes 16 --resources 500000 --rate 8000 --names mixed --duration 18s` | 3.1, 4.4% | 0.54, 0.54% |
| The same with `--nodes 12 --fill 0.55 --resources 750000 --rate 6000` | 5.1%, with claims only below the shed watermark | 1.0% |

Giving a cluster without labels the read-only claim and `AnyWrites` changed its 17.7% to 17.3%, since shards lose both copies there. So it does not pay for them.

## What failed

- **A read-only claim that ends for good.** With only the first request and the activation, 8.7% waited in seed 1, since overwrites soon reached most groups. Up to four attempts now follow a write.
- **A woken request narrowed the claim again** before its own check, and the simulator's eager claims never let it through.
- **Starting a takeover again at each user's removal.** A rack's fences end one by one, and the second attempt has no claim. It now starts again only if a late lock contradicts a dead node's.

## The model

`intent/model_test.go` has one resource, a user in the master's rack and one outside it, a demoted master that keeps running and may be promoted, and two rebuilds.
Its 1.1 million states have no violation. A version with a third user did not finish in 200 s.

| Rule left out | Counterexample |
|---|---|
| A claim is a compare-and-swap on the generation | Two holders |
| The rack's reads are claimed; so are outsiders' writes | Two holders |
| A delegate of the rack uses every file | Two holders |
| Narrowing keeps the present locks | Two holders |
| A claim ends when the next master serves | Two holders |
| A request is claimed before it is queued | A ticket is passed |
| A bounded user's request needs the service lease, and one from before any promotion | A sequence number falls |
| A read that may wait is a write | A sequence number falls |
| Only a demoted user is omitted | A sequence number falls |

Two rules are outside the model. A claim names its shard's term, since a delayed narrow one could otherwise reach a directory that has got the shard back with a wider one.
And a successor learns the master of a child fragment only once its claim is full, since a replay can add locks there and must not be passed by a later one.

## Checks

`TestSeedsWithRacks`, `TestSeedsWithWorkers` and the new `TestSeedsWithRackTakeovers` passed 3,000 new seeds each. Of 4,000 more of the last, seed 12685 found that a demoted node lists
the holders of its old copy. That needs no claim, and is a known issue. Each of 13 new mutations is caught.
