# Peer connections at 1,000 nodes

With a hashed directory a busy node talks to nearly every other. On separate machines the coordinator grew by about 45 kB
for each member, and 992 one-vCPU machines collapsed while they opened connections (separate-machines.md).

`BenchmarkPeers` runs the transport, the event loop and an echo in a process on one processor, with the daemon's runtime
settings. 1,000 peers in another process connect over loopback, exchange 64 KiB each, and then 5,000 small messages.
Memory is the growth of `RssAnon`, divided by 1,000; it includes costs that do not grow with the peers, such as the first
garbage collection. "Quiet" figures are the median of three runs on an otherwise idle 32-vCPU AMD EPYC guest; "shared"
ones are single runs on a busy one.

## Where the memory went

A bare `tls.Conn` with our settings kept 10.2 kB of live heap after records of 4,000 bytes, and 23.7 kB after records of
16 KiB, which membership's views used.

| Part, mean of client and server | kB |
|---|---|
| Input buffer, at the size of the largest record | 4.9 |
| Two AES-GCM states | 1.9 |
| Handshake buffer, at the size of ML-KEM's key shares | 1.4 |
| `tls.Conn` | 0.9 |
| Parsed certificate | 0.8 |

Resident memory was up to three times that. The rest was not attributed exactly, but each handshake allocated 57 kB, up
to 128 ran at once, and the loop held the output for all of an iteration's peers before it sent any. A handler also kept
the stack that its handshake had grown: 4.8 kB for each membership connection.

## The record layer

It was deleted later; see [deletions.md](deletions.md).

Resident kB for each peer, when connected and after the traffic:

| Option | Machine | Accept | Dial | Membership |
|---|---|---|---|---|
| Before (1a6a82b) | Quiet | 17.5; 29.7 | 11.3; 25.8 | 26.4; 73.7 |
| X25519 alone | Shared | 15.0; 29.6 | 8.7; 25.3 | 22.7; 71.1 |
| And records of 1,000 bytes | Shared | 15.3; 25.8 | 9.0; 18.6 | 22.6; 25.2 |
| And a new goroutine for the handler (b8ef53c) | Quiet | 14.9; 26.9 | 8.8; 21.1 | 18.3; 21.8 |
| Our record layer, the queues, and an early flush of bulk output (3e31bfb) | Quiet | 8.1; 7.9 | 5.7; 5.8 | 11.7; 13.6 |

The last row's three changes were not measured separately. Membership's figure includes a parked goroutine.

`crypto/tls` has no way to drop its buffers, and its best case was 5.5 kB of live heap. So it runs only the handshake,
gives up the traffic secrets through `KeyLogWriter`, and is discarded. `record.go` and `cipher.go` implement RFC 8446,
sections 5 and 7.2, with the standard library's AES-GCM and the ChaCha20-Poly1305 of `x/crypto`. They are tested against
an unmodified `tls.Conn` in both roles and all three suites. Unlike `crypto/tls`, they also change the key before
AES-GCM's limit of records. Kernel TLS was not built: the test kernel lacks it, so a second path would be needed anyway.

| Quiet | Before | Tuned `crypto/tls` | Ours |
|---|---|---|---|
| Seal and open 64 bytes, state in no cache (`BenchmarkRecord`) | | 2.0 µs, 24 bytes allocated | 0.76 µs, none |
| Echo of 64 KiB on a lock connection, CPU | 256 µs | 327 µs | 133 µs |
| Echo of one small message, CPU | 34 µs | 36 µs | 31 µs, within the range of "before" |

## A real daemon

A one-off test gave a real one-node daemon, on one processor, a view of 1,001 members. 1,000 meshes connected and then
sent 65 kB of empty frames each.

| Median of three | Resident MiB: with the view; connected; after traffic | Time to connect, s | CPU for that, s | Idle, of a core |
|---|---|---|---|---|
| Before, quiet | 16.2; 32.8; 41.9 | 0.84 | 0.78 | 0.2% |
| 3e31bfb, quiet | 16.3; 23.3; 30.2 | 0.78 | 0.67 | 0.2% |
| 98bbb4e, shared | 16.1; 22.1; 22.6 | 0.93 | 0.89 | 0.4% |

The idle figure is over 3 s, with an engine but no membership traffic, and ends before the first keepalive.

At 3e31bfb bulk input still cost 7 MiB. `Link.Receive` copied a whole record to the heap whenever
a frame straddled two; it now copies only the rest of that frame (3175e54).

The cap is charged 10 KiB for each lock connection and 16 KiB for each other one. 4 KiB of each are the kernel's: 3.9 kB
by the slab sizes of a TCP socket, its inode, file, directory entry and epoll item. Socket queues are not charged.

## The handshake

| One side, `crypto/tls` alone over loopback, shared | CPU, µs | Allocated, kB |
|---|---|---|
| X25519 with ML-KEM, Go's default | 450 to 590 | 57 |
| X25519 | 310 to 430 | 35 |
| P-256 | 350 to 410 | 36 |
| X25519, resumed without certificates | 270 to 310 | 41 |

- **X25519 alone.** In the whole process the hybrid cost 1.1 to 2.0 ms for each connection against 0.8 to 1.3 (shared),
  and its ClientHello needs two Ethernet packets. The price is that recorded traffic, which holds file names, is not
  protected against a future quantum computer.
  It was the default briefly. The hybrid is back: a connection lasts for weeks, and half a millisecond for each does not
  pay for weaker protection than the library gives by default.
- **No resumption.** It saves under a tenth of a connection's CPU, and its tickets depend on the wall clock. The first
  attempt never resumed, because our certificate has no validity period.
- **Fewer packets.** The hello travels with the client's last flight, and `TCP_DEFER_ACCEPT` hides a connection until its
  ClientHello arrives: 9 segments for a dial and the first byte, in place of 12.

The guess was that these would cut the CPU of a connection by a third. They did not: 0.73 ms to accept against 0.77,
1.07 ms to dial against 1.23, and 0.90 against 0.80 for membership (quiet, with overlapping ranges except for dials). In a profile the
handshake was under half. About a fifth was the Go sweeper and scheduler, with three threads on one processor, and
`GOGC=400` lowered the cost to 0.5 to 0.7 ms for 13 MB more (shared).

## Scheduling

Before, four first dials ran at once, whatever the round trip, and all channels shared 128 inbound slots. Now:

- Each queue runs eight tasks, and stops counting one that has run for 8 ms (a handshake) or 20 ms (a dial), unless
  the processor is the bottleneck. Waiting tasks have no goroutine.
- One handshake of a class computes at a time. Membership is a class of its own, recognized by a peek at the ClientHello.
- `TCP_USER_TIMEOUT` is set after the handshake. It had ended any handshake with a packet that took 2 s.

The test kernel has no `netem`, so each peer slept once in its handshake. Seconds to connect 1,000, shared:

| Peer's delay | Dial, before | Dial | Accept, before | Accept |
|---|---|---|---|---|
| 0.1 s | 26.5 | 2.8 | 1.4 | 1.5 |
| 1 s | | 3.7 | 9.7 | 4.5 |
| 2.5 s | | 5.1 | 38 | 19 |

Two failures on the way. The first version canceled any handshake above 1.5 s while others waited, so that stalled peers
could not exclude live ones; with every peer at 2.5 s it had not finished after 60 s. Half of the slots are now exempt.
And with 20 ms for handshakes too, accepting peers with 0.1 s of delay took 2.8 s.

With 2.5 s of delay, some of 1,000 simultaneous membership dials are refused after 6 s in the queue and must redial.

## Idle connections

Go enables TCP keepalive after 15 s by default: 236 segments a second for 1,000 silent peers. Leases and acknowledgements
already detect failures, so it now starts after 200 s, only for firewalls; that is 20 a second by proportion.

Closing idle connections was not built. It would free at most 10 MB of a node at 1,000 peers, and each reuse would cost
three round trips and about a millisecond of CPU on each side.
