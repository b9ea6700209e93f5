# The independent check

## Problem

The other tests were written with the implementation in view, so they can share its misreadings. A language model wrote
test/independent from the promises, the user documentation, `go doc` and `--help`, without reading the implementation, the
other tests or their checker. No person wrote or reviewed it. docs/guarantees.md lists the claims and their checks.

## Design

- **Own supervisor and fence agent**, on `init` and `serve`, instead of `cluster up`. The agent is a power switch that kills
  a node's daemon and clients, so the record has the time of each kill. Under `agent` fencing a lock counts as held until
  that time, whatever `Valid` says.
- **An audit after each fault.** The next fault could kill a client and hide its lost request, so each client must first
  have all its earlier requests answered.
- **Two intervals for each request**: when it was certainly held, for exclusion, and when the master may have had it, to
  justify `ErrWouldBlock` and deadlock victims.
- **Does it detect anything?** 30 handwritten pairs of records differ in one fact each. With a fence agent that reports
  success and kills nothing, two faults on real daemons gave 66 violations of exclusion and 44 in the shared files
  (seed 517453217).

## Runs

On 2027-01-08, on a 32-vCPU machine at a load average of 100 to 245, with executables built as the code stood.

| Form | Seed | Requests checked | Result |
|---|---|---|---|
| Long, 33 faults, without the mount | 446045105, 372965649, 794146786 | 416,483; 382,553; 352,101 | No violation |
| Long, all 34 faults and four interfaces | 947222826, 373114412, 716080224 | 476,029; 471,901; 476,671 | No violation |
| `overlapping-faults` eight times, `failure_timeout` 2 s | 722645471, 732593197 | 147,244; 164,490 | No violation on the second attempt; see below for the first |
| Soak of 6 minutes, without the mount | 763967365 | 310,200 | No violation. Resident memory of 19 to 22 MiB grew by 40 to 360 KiB |
| Short, on two cores without root | 600417670 | 22,637 | No violation, 43 s |

In the six long runs, a survivor had the failed node's lock after 5.1 to 8.7 s, with a `failure_timeout` of 6 s.

## Findings

No violation of a promise was found. Two statements in the documentation were inexact:

- **A conversion passes more waiters than docs/architecture.md said.** With a CR holder and the queue EX, CW, a conversion
  to PR passes the CW, although CR does not conflict with CW. The first order check reported 16 such cases (seed 339310577).
  The CW waits behind the EX, which waits for the CR, so any other order is a deadlock. The check now accepts a pass only
  if such a chain can exist, and has a violating record without one.
- **`init` leaves `{node}` in `post_fence_command` as it is**, although it replaces it "in fence parameters and arguments".
  The command then failed forever, and no lock of the dead node was released. It now reads `LOFTLOCK_NODE`.

One event is unexplained. In the first `overlapping-faults` run of seed 732593197, a Go client's record ends abruptly,
without output and without a kill by the harness, and its 12 open requests were reported as lost. Its daemon kept running.
That looks like a signal, on a machine where other programs were killing processes and process IDs were reused quickly,
but the sender is unknown. The harness now fails with the signal's name when a client dies that it did not kill. That has
not happened in any later run, including one of the same seed.

## Wrong guesses

- After all clients had exited, a node still used 1.1 MB of its 2 MiB, which looked like a leak. It falls below 64 KiB
  about 25 s later. The long form and the soak now require that.
- The recorder took a refused connection to a starting daemon for a loss of locks, which gave five false reports.
- The first long runs of seeds 373114412 and 716080224 failed because client.py was edited while they ran.
- The short form first took 98 s on two contended cores, which its load saturated. It now waits four times as long between
  operations. The long form keeps the full load.

## The check on the final code

| Form | Commit | Seed | Result |
|---|---|---|---|
| Long, both fence methods | 52b0e11 | 69804297 | 551,285 requests, no violation |
| Long, both fence methods | db7e947 | 615541527 | 540,628 requests, no violation |
| Long, both fence methods | 64c64dc | 918190005 | 501,873 requests, no violation |
| Soak of 30 minutes | e7e5649 | 654671473 | No violation. Resident memory of 20 to 22 MiB grew by 196 to 288 KiB from the second quarter to the last |

The soak began before the last changes: the wider placement window, the mode in a down-conversion's confirmation, the
mount's descriptor table, and the pause of pipelining clients. The last long run came after all of them.
