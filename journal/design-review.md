# Design and documentation review

A model that had written none of the code made this review. It read the Go client, most of `membership`, the engine's
recovery files and the process code. It checked the rest only with tools: the import graph, a search for repeated lines
and `deadcode`. It ran the documents' single-machine commands at small sizes, but not those that need systemd, a fence
device or several machines.

## A confirmation could finish the wrong down-conversion

`Downgraded` named only a handle and meant "every downgrade so far". The daemon counted those that it had received, and
both clients those that they had sent. A second down-conversion that crossed the event returned early, and a try-lock on
another node then failed. Exclusion was not affected.

The reproduction ran on three local nodes for 8 s: `ConvertAsync` from EX to PR, a delay of 0 to 400 µs, `Convert` to NL,
and `TryLock` in EX on the master's node.

| Code | Try-locks that failed |
|---|---|
| Before | 78 of 11,125 |
| The event names the applied mode | 0 of 13,480 |

| Option | Outcome |
|---|---|
| The event names the applied mode | Chosen. It adds no state, since a lock's unconfirmed modes only get weaker |
| One event for each downgrade | Not built: it needs a counter in the lock record |
| The client has one confirmation in flight, and asks again for the rest | Not built: it may not ask while a conversion waits |

Two overlapping down-conversions to the same mode still share a confirmation. They differ at most in the value block.

## Placeholders in `post_fence_command`

`init` left `{node}` in the command. Replacing it there, as for fence devices, would have been wrong: the coordinator
uses its own command for a node that has none, and would have replayed its own journal. Each run now replaces the
placeholders with the dead node's values.

## Structure

| Finding | Change |
|---|---|
| Three packages parsed `/proc/PID/stat`, and two scanned for children | Package `procfs`. It avoids `bytes` and `strings`, which would delay the launcher's initialization ([run.md](run.md)) |
| The package table omitted packages, and had imports within a row | It is complete, and a test compares it with `go list` |
| One unused function, and a storage type that only tests used | Removed; moved to the tests |
| `processtree` and the local fence agent both stop a tree of processes | Kept. One stops its own descendants and continues them; the other must prove that unrelated processes have exited |
| The black-box test has its own process code and checker | Kept, since sharing them would share their bugs |

Reading `membership` found no bug. All 29 generated variants of the sample configuration file were accepted.

## Test time

Nine test packages each linked the executable, at 1.8 s on two cores. `go run` caches its executable where `go build`
does not, so each one after the first now takes 0.3 s. Omitting DWARF from the link gained nothing measurable. The
fault tests' parallelism was left alone, because it changes their timing on two cores.

With only that change, `go test ./...` took 6 min 42 s from a cold cache on two cores of a loaded machine, and used
11.5 min of CPU. So the suite is bound by computation, and shorter sleeps would gain little. The membership simulator
then spent much of its time on garbage collection: a GC percentage of 800 took its seeds from 53 to 32 s of CPU (one run each).
