# One limit for the daemon's buffers

## Problem

Each connection's buffers were bounded, but their sum was not. 4,000 connections with most of a 16 KiB frame each are 61 MiB,
which is a whole test cap. Reading the daemon for the same pattern found more:

| Memory | Bound before |
|---|---|
| Incomplete frames; unread answers; requests that wait for a session | For each connection |
| One goroutine for each `node` request | 64 for each connection, not charged |
| One goroutine for each write to the client registry | None while the disk stalls |
| Handshakes | 512, each of which could make `crypto/tls` buffer 256 KiB; not charged below 257 members |
| Metrics connections | None |
| Membership events for a watcher that does not read | None |

## Options at the limit

| Option | Verdict |
|---|---|
| Close the connection with the largest buffer | It takes locks from a holder that was only slow. Kept as the last resort, and without releasing the locks |
| Stop reading until memory is free | Connections that never finish their frames would stop every client with a long name |
| Leave the bytes in the kernel | Chosen. Above the limit the loop reads with `MSG_PEEK` and removes only complete frames. The kernel charges the sender |

A peek costs a second read and a `ppoll`, so it is used only above the limit. A socket with an incomplete frame stays
readable, and becomes edge-triggered meanwhile. Buffer chunks went from 4 KiB to 512 bytes: one unsent lease event for each of
4,096 stopped clients would otherwise take 16 MiB.

The limit has fixed shares and is not one pool, because unauthenticated handshakes could empty a pool that clients need.
Answers cannot be refused once a request is admitted, so each request is charged its answer in advance.

## Result

`TestStalledConnectionsTakeASmallPartOfTheCap`, one node with a 64 MiB cap. Growth in MiB, resident and then as charged:

| Connections | b52b25e | Now |
|---|---|---|
| 4,000 with an incomplete frame | The status request failed | 3.4; 5.0 |
| 2,000 with an unfinished handshake | 9.4; 0 | 1.5; 0.3 |
| 1,000 with an unfinished scrape | 44.6; 0 | 0.9; 0.3 |
| 500 with unread admin answers | 8.1; 0.3 | 2.2; 1.5 |
| 1,000 with unread failures | 2.7; 1.4 | 2.4; 2.8 |

b52b25e fails the first three rows.

The first version let a paced client defer 256 KiB. `TestClientThatDoesNotReadKeepsItsLockInBoundedMemory` then found 44 to
69 kB held for a client that read nothing, against its limit of 32 KiB: the deferred requests had turned into answers. Not
starting them was worse (343 kB). Reading less ahead gave 14 kB.

## Admin requests that wait

An admin request without memory made its connection wait. Under a 2 MiB cap, two moves that waited for a silent node took all of a client's share, and the third then held back that client's locks
and releases: 96% of its unused names waited for the fence. The first guess, the window under memory pressure, was wrong; a log of the blocked request's type showed 420 admin requests and one lock.
Such a request is now refused after 100 ms.
