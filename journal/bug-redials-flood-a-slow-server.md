# Redials flooded a slow server

In [a run with 2,000 nodes](final-runs-at-scale.md), a model-made test, five starved servers were declared dead while 720,000 connections opened, and requests waited over 30 s.

A server closes a socket that has waited 2 s for its handshake, or that finds the queue full. Its dialer took that for any other failure, and came back within 10 to 400 ms. Only first dials were paced, and only by
the dialer's own state, so 1,600 workers could send one server thousands of dials a second.

Above 256 members, a failed handshake now delays the next dial to that peer by up to 0.5 ms for each member, which doubles up to 2 ms. The retries of all members then add up to about 700 a second.
Refused and unanswered connections are redialed as before, so that failures are found as fast.

I had 1,600 meshes dial one transport at once, which shared its core with busy loops. The ranges are of three runs; the first two rows have one.

| Loops | Failed dials before | After | Last connection before, s | After |
|---|---|---|---|---|
| 0 | 1,699 | 524 | 1.4 | 1.2 |
| 8 | 3,968 | 1,354 | 6.5 | 7.7 |
| 25 | 6,615 to 10,497 | 2,214 to 3,044 | 13 to 20 | 14 to 17 |
| 40 | 8,484 to 11,090 | 4,419 to 4,955 | 19 to 25 | 23 to 29 |

**The connections opened no sooner, and at 40 loops later in two of three runs.** On loopback the dialer pays for both ends' packets, so a failed dial costs the server little, and the time is that of 1,600 handshakes on its share of the core.
The change can gain time only where packets cost the server, as they did in that run. That is not measured. Its cost is up to 4 s before a redial at 2,000 members.

A server that needs over 30 s for its handshakes is still declared dead for its links. [Draining it](bug-starved-server-keeps-its-roles.md) ends the need for further connections, but not the wait of the requests that have been sent.

Test: `TestLargeClusterBacksOffAfterFailedHandshakes`.
