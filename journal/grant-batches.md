# Granting creators and listers in batches

## Problem

Creators take a directory in CW, and listers in PR. In the order of arrival, each change of mode costs a release and a grant, which is
one round trip. With workers 30 ms away the queue serves 33 changes a second, and 50 requests of each mode a second cause 50.

## Roofline

A request that meets the other mode waits for its own trip, the running batch and at most one more: two to three round trips, 60 to 90 ms.

## Options

| Option | Result |
|---|---|
| Grant all waiters of the first one's mode | Not built. It passes waiters that know their tickets, which breaks the promised order |
| Withhold tickets to keep a batch open | Not built. It would also batch behind a long holder, but a waiter without a ticket loses its position in a recovery |
| Give the request the ticket of the batch's last waiter | Not built. A replay takes equal tickets for members of one carrier |
| **Reorder only waiters whose tickets have never been sent** | Below |

A ticket is sent once the earlier conflicting waiters have acknowledged theirs, so tickets also advance by one change of mode in a round trip.
They fall behind exactly when the queue does. The request takes the position and the ticket of the first waiter that it passes, and that one goes last.

## Results

`go test ./internal/engine -v -run InBatches -fleet-size 200`, 20 s of virtual time:

| | Creations, p50 and p99 | Listings, p50 and p99 |
|---|---|---|
| In the order of arrival | 2,979 and 5,861 ms, still growing | 3,023 and 5,852 ms |
| In batches | 60 and 111 ms | 58 and 107 ms |
| In batches, 2,000 nodes | 60 and 110 ms | 58 and 106 ms |

Holders that keep their locks for much longer than a round trip gain little, since their waiters get tickets at once.
