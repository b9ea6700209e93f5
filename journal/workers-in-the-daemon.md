# Connections, status and listings with 1,600 workers

A server would keep 2,000 lock connections of 28 kB each, and a worker 400, which is 11 MB that an idle worker does not have. `status` and each
listing dialed every member, 48 at a time: at a round trip of 30 ms that is 5 s for 2,000, and 27 s more if 640 of them are silent.
These figures are computed. Those measured with 1,000 daemons are in [thousand-daemons.md](thousand-daemons.md).

## Connections

- **Eager for workers too** spares a first request three round trips, but costs 640,000 handshakes whether or not a job runs.
- **On demand, and closed when idle**, was chosen. Servers still connect eagerly up to 256, so a cluster without workers is unchanged.

A close needs no protocol: the stream retransmits across connections, and the other side redials only if it has output. Each connection has its
own timer, so that no iteration of the loop closes thousands. The timeout of one to two minutes was not tuned.

## Status

- **A tree of relays** would give every figure, but each refresh of `top` would cost 2,000 handshakes.
- **The coordinator's reports, and at most 128 members**, was chosen. The coordinator has each member's state, memory and rates anyway.

## Listings

Only a requester knows the process and the age of a lock, so a listing must still reach every node. Up to 48 servers now ask a part each, and
demoted workers are reported as silent without a dial. No node opens more than about a hundred connections for it, given enough servers. The total
remains one handshake for each member, which a path lock on a file with hard links also pays.

**A worker's first dials are paced above 256 members.** With 400 servers and 1,600 workers 30 ms away, a preload that started everywhere at once
collapsed. A dial counted as stalled after 20 ms, less than one round trip, so each worker started 400 a second whatever the servers completed.
The servers refused what had waited for 2 s, and the redials kept them saturated. A worker now runs 8 such dials at a time and counts one as stalled
after 500 ms. The cost: its first connections to 400 servers take about 5 s at that distance, and each silent server occupies one of the 8 slots
for 500 ms, twice. Servers dial as before.
