# One pool of credit, and no relays

## What the memory was

At 2,000 nodes, lock memory was 2,050 bytes a resource, and the guess was that each link's credit held it. That was wrong: credit is only a limit, and an idle link holds no buffer.
The 41 GB of that run match its connections. 720,000 have 1.44 million ends, and each is charged 28 KiB for `crypto/tls` and its socket. No pool changes that.

## What the credit cost

The even share of a link is 2.4 KB of requests among 2,000 members with the default cap, for any round trip. In the engine's fleet simulator a worker 30 ms away
locked 1,000 names of one directory:

| Credit | Time | Round trips |
|---|---|---|
| Even shares | 612 ms | 20 |
| Two thirds as shares, and loans from the rest | 131 ms | 4 |

| Option | Verdict |
|---|---|
| The sender alone has a pool, and TCP holds back what the receiver cannot take | Not built. Acknowledgements are in the same stream, so a receiver that stops reading cannot free its replies |
| Loans from free lock memory | Not built. A silent borrower cannot return one when the records need it |
| Loans from the memory above the records, covered at both ends | Chosen. The bound on the buffers is the same as before |
| The same in clusters of any size | Not built. Up to 256 members a link has over 20 KB of requests by default, and small caps would lose a third of their share |

A loan is an eighth of what is left, so at least 30 links of such a server can have one. Nobody recalls a loan: when most links are busy, the server's CPU is the limit.
`pool_test.go` has the model, with a counterexample for each of its three rules.

## Relays

Relays would cut the connections to about 83,000, and with them that memory and the first handshakes. They were not built:

- At the farm's load the connections are 57 MB of a server's 1.5 GB, and 11 MB of a worker's. The run above had a tenth of that load's resources.
- The handshakes happen once, and [no longer threaten the leases](saturation.md).
- Each message would cross a further node, for ever. A worker's 2,500 operations a second are too few to share packets without a delay, so that about doubles the packets.
- A silent relay would make its workers look silent, and the verdicts on links would need a third party.
