# The embedded client

**Problem.** A program that embeds a node should use the same `Client` as over the socket, and take a locally mastered
lock without a system call, in under 1 µs.

| Option | Outcome |
|---|---|
| An in-memory pipe under the unchanged client | Not built: each answer would wake the reading goroutine |
| Apply every event on the caller's goroutine | Not built: a caller that holds a mutex in `LockAsync` would deadlock with its callback |
| The caller applies its own answer while the reading goroutine is idle; callbacks stay on that goroutine | Chosen |

Order holds because the caller keeps the client's mutex from the request until it has applied the events, and an idle
reader has applied all earlier ones. Requests and events are still encoded, about 7% of the time, so that there is one
path for validation and for grants during a suspension. The client reuses the engine's clock reading.

The first version passed the result through the waiter's channel and took the connection's mutex three times. Without
both, `Lock` and `Unlock` took 1.9, 2.4, 1.7 and 1.9 µs per operation instead of 4.7, 3.5, 2.5 and 2.2, but 3.0 instead of
2.2 in a fifth pair. The machine's load average was 150 to 215; in a profile the two had been about a tenth of the time.

Two million conversions added 867 system calls to the 171,221 of starting and stopping the benchmark's cluster.

The target is not shown: the best runs then took 0.96 to 1.56 µs, and no run had a quiet machine. The engine takes
about 60% of the time, the client 25% and the clock 6%, and no function more than 5% by itself. The engine encodes and
decodes its messages to itself, and checks its background work after every request; those are the largest items left.

Both are now removed ([request-path.md](request-path.md)). A lock and its release went from 14,400 instructions to
13,000, while the policy's code grew. Conversions and asynchronous releases are now at about 1 µs, and the rest above it.
