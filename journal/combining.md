# Combining equal shared requests

## Problem

A master handled every request for a hot resource by itself, and each one behind a writer cost four messages. Its work grew with the clients.

## Options

| Option | Result |
|---|---|
| One lasting entry for each node, resource and mode, with one request in flight | Not built. It needs an index of resources on the requester, a rule for void releases, and a second kind of request. A follower also waits for a round trip that the link's window would not have cost it |
| One ordinary lock for the equal requests that would share a write | Chosen. No request waits longer, and the master only advances its clock by 64 |

A carrier is an ordinary lock of the internal session, so migration, rebuild, tickets and takeover needed no change. The master keeps one entry for each write and not for each node,
so locks that are taken at different times and kept are not combined. [memory-reserve.md](memory-reserve.md) covers those.

Requests for several kinds are not combined. A carrier that fails after its first kind would leave members with a ticket that they cannot keep.

A member that was downgraded first left its carrier and registered a lock of its own. That needed memory at the master, and the carrier kept its mode for a round trip, so the
client's next try-lock failed. The member now stays, and the carrier is downgraded to the strongest mode among its members. Only a conversion, which may fail, registers.

## Result

Eight engines pipeline 256 PR requests each on one resource of a ninth, in lockstep.

| For each grant | Before | After |
|---|---|---|
| Record accesses at the master | 32 | under 1 |
| With a writer in every 20th round | 40 | 1 |
| Bytes on the links | 96 | 2 |

The search for an equal request costs a load without any 330 of 9,000 instructions for a pipelined lock and release.

## The exhaustive search

`TestExploreCombining` takes every order for a carrier of two members and a writer. It found no violation in these states. A migration together with a death (level 2) has not been run.

| Carrier | A member cancels | Any node's death | Migration |
|---|---|---|---|
| New | 971 | 41,640 | 101,521 |
| Waiting | 19 | 1,775 | 34,309 |
| Granted | | 1,195 | 5,353 |
| With a converting member | | 62,465 | 1,138,987 |

## A publication costs one recall

A recalled slot stayed with the master until 8 misses for each delegate ended the whole round, which recalled everything again. The slot now gets a number of its own when it is readable,
and goes back to each delegate with the answer to that delegate's next request. A round has room for eight such slots, and beyond them ends as before.

The simulator found that a new delegate got such a slot with the round's older number. It also found that the search for an equal request overwrote the leaf of a request that was
moving to a child fragment, because both used one buffer.

## Search

`TestExploreCombining` takes every order for two clients of one node against a writer: 19 to 971 states with a cancellation, 1,195 to 62,465 with any node's death, and 5,353 to 1,138,987 with
a migration. It found no fault. A migration together with a death has not been run.
