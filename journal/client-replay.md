# Replay in the Go client and the daemon

A daemon's restart ended every job on its node, and its crash got the machine fenced after 19 ms. [succession.md](succession.md) has
membership's part of the remedy. All times here are from a 32-core machine with a load average of 120 to 300, so compare them only with each other.

## What the client keeps

A `Lock` had 48 bytes and no name, and the client had no list of its locks. A replay needs both.

| Option | Outcome |
|---|---|
| The caller's strings and list pointers in `Lock` | Not built. It doubles the one allocation of a request, and makes each name escape to the heap |
| A map from handle to request | Not built. It adds two hash operations to each lock |
| A copy of the encoded frame, in a reused record | Chosen. `Lock` holds the record's index in place of the handle, and an unanswered request is sent again as it is |

`BenchmarkLockUnlockPipelined` took 477 to 590 ns before and 524 to 603 ns after, in four alternating runs. Both allocate 48 bytes once.

## Calls during the restart

The first plan replaced each handle when its replay was granted. Then a call would have a different meaning before and after its lock's turn, in
every API. Instead the client is paused with its old handles: calls encode their frames as always, nothing is sent, and no event is applied. At
`Resumed`, one pass replaces the handles in the records and in those frames. Only `Unlock` and a down-conversion know of the pause. They
preserve the lock for the replay, so a value block that is stored during the restart is not lost.

## What failed

- **A close that the daemon missed.** The guess was that the time between `Close` and the removal of its record is too short to matter. An
  existing test that closes a client and then kills the daemon failed in its first run: the successor waited for a replay and had the node fenced. A daemon that hangs
  before it is killed makes that time seconds long. `Close` now shuts down only its output, and awaits a confirmation in the background.
- **Removing the token before every release** would put a disk write between a process's death and the release of its locks. It is needed only if the daemon
  ends the session, since a client that has closed its socket replays nothing. So only that case waits.
- **A marker in place of missed membership events** broke the promise of `WatchMembership`, as `test/independent` showed. The replicated state records
  the last 256 departures, so a watch now names the epoch from which it continues.
- **`run`** protects its command through a socket that the descendants inherit, and they cannot inherit a later one. They now also inherit one end
  of a socket pair, into whose queue the supervisor sends each new connection.

## The registry

A token of 64 random bits needs a longer record, and so a format that the released fence agent and daemon cannot read. The record had four unused bytes.
They hold the token's random half, and the incarnation is the other. The daemon also compares the process, so the token only tells its sessions apart.

## Timeouts

One `failure_timeout` from the join would fence a client with many locks, and a node whose replay waits for another node's fence. A session's
timeout therefore counts from its last adopted lock, and not while it waits for a master. A second timeout, three times as long, bounds the waits
for the cluster, except while this node is suspended or another is demoted.

## Speed

`go test ./test -run TestReplayOfAFullNode -overload -v` restarts one of five daemons under 1.25 million locks. The join takes 0.1 s and the
client about 0.4 s of CPU. The successor's event loop is the limit.

| Change | Successor's CPU time |
|---|---|
| First version, with a window of 16,384 | 5.4 to 5.9 s under `perf` |
| A window of 4,096, and no allocation for a decoded replay | 4.6 s under `perf` |
| Low request IDs, which the daemon finds without hashing, in place of record indexes | 3.5 s without `perf` |

Taking the same locks for the first time cost 3.7 s, or 4.0 s under `perf`. So a replay costs what an ordinary request does, and a much faster one
would have to adopt a whole group with one message.
