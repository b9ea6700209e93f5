# The window of a replay

## Problem

A daemon with 1.25 million locks stopped its clients for 23 s when half of the masters were 40 ms away. The Go client kept 3,584 replays unanswered, which allows 90,000 a second there.

## Change

The daemon already counts a replay as in flight for only 5 to 10 ms, so its own window follows the round trip. The other limits now let it:

- The Go client has up to 131,072 replays unanswered, and sends them from a second goroutine. With one goroutine it could write only after an answer had arrived.
- Below its shed watermark, the daemon takes one replay for each 16 KiB of its cap, and indexes their IDs without hashing.
- A successor's links have a whole part of their memory as credit for requests, up to 2 MiB in place of 128 KiB.

The wait was 6.0, 6.6 and 7.0 s in three runs, on cores that other work kept 65 to 85% busy. The successor used a whole core throughout, mostly with 7,000 to 20,000 replays unanswered.
Without the delay, the same machine needed 3.4 to 5.8 s. So the round trip is no longer the limit. The three changes were not measured one by one.

## One message for each group

Not built. The successor's profile is flat: 28% in system calls, about 10% in the map of replays, 15% in request records, 8% in the daemon's table of requests, and under 8% in encoding
and decoding the peer messages. A peer message for each group would save only the last. Halving the time needs a batch in the client protocol as well, and lock records without a request each,
for which a new generation, a redirection and a closed session would each need a second path. Marking the locks as held before their adoption is simpler, but a collection could then import a lock that no master has checked.
