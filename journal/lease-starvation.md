# A busy event loop stopped lease renewal

## Problem

Eight nodes idled for 4 s and then got the studio's rate, with no fault. In most runs of b52b25e a non-voter's lease
expired, and a longer run fenced it. Voters were never affected.

## The first explanation was wrong

It was (de51638): the thread that polled the runtime's sockets goes on to run the loop, raw system calls leave the
runtime's monitor thread asleep, and so the reply to a renewal stays unread. But the monitor never sleeps past the next
timer, which is at most a second away, and a lease lasts 5.4 s. It would also have hit voters.

`/proc/PID/task/*` and `ss -ti` of two non-voters in one failing run of b52b25e, over 2 s under load:

| | Healthy node | Starved node |
|---|---|---|
| Sleeps of the monitor thread | 201 | 202 |
| Threads in the runtime's `epoll_pwait`, which has a timeout | 1 | 0 |
| Wake-ups of all other threads but the loop's | 10 | 0 |
| `write` calls (the loop uses `sendto`) | 4 | 0 |
| Unread bytes on the membership connection | 0 | 0 |
| Time since its last send | 0.94 s | 4.95 s |

The monitor was awake and no reply was waiting. **The renewal was never sent, because its timer never fired.**

1. A Go timer belongs to one processor. Those of idle processors are run by the thread that sleeps in the runtime's
   poller, whose timeout is the next timer.
2. After an idle period that thread wakes for the loop and runs it. The loop then switched to blocking in a raw
   `epoll_pwait`, so the thread never returned to the runtime.
3. The monitor polls sockets, but runs no timer. The runtime's remedy is preemption after 10 ms, which starts another
   thread. The loop called `runtime.goyield` every 4 ms precisely to avoid that preemption and that thread.
4. A voter receives Raft messages, and the monitor starts a thread for them. A non-voter receives nothing unasked.

## Why the tests missed it

- The 60,000 seeds run the state machines on a simulated clock, without the event loop or the runtime's timers.
- The soak has five daemons, and a fault every few seconds. Five nodes leave few non-voters, if any.
- Every benchmark, on 96 machines too, asks each daemon for its status twice a second. A status request starts a
  goroutine, and that starts the missing thread. The measurement removed the fault.

The last point was tested. `TestVaryingLoadSuspendsNoNode` runs ten real daemons on one core, two and all, under load
that starts, stops and changes rate at random, and sends nothing but locks and releases.

| Daemon | Clusters with a suspension |
|---|---|
| b52b25e | 9 of 9 (three runs, three core counts) |
| b52b25e, with a status request every 0.5 s added to the test | 0 of 9 |

`TestLoadAfterAnIdlePeriodStarvesNoTimerOrSocket` is the same fault in one process. It failed in 2 of 6 runs on the old
loop, because it depends on which processor the loop wakes on. Its first version set a timer on every processor and never
failed: the one on the loop's own processor fired and started a thread.

## Options

| Option | Verdict |
|---|---|
| `runtime.Gosched` in place of `goyield` (de51638) | It works, but renewal still depends on a side effect of a call in the loop |
| A thread of its own for membership's timer | It protects one timer. Handshakes, fences and redials have timers too |
| Ordinary blocking system calls | Safe, and the most expensive ([event-loop.md](event-loop.md)) |
| Never block outside the runtime | Chosen |

The loop now always parks in the runtime's poller, so it is an ordinary goroutine: either it waits, and its thread serves
timers and sockets, or it computes, and the runtime preempts it. The unit test includes a handler that never returns.
The mode switch and its thresholds are gone. [deletions.md](deletions.md) has the cost.

## Ten minutes on 96 nodes

`go test ./test -run VaryingLoad/all_cores -timeout 15m -varying.nodes 96 -varying.duration 10m` at 36b575b, seed
7189494561712812822, one run: no suspension, and all of 27,628,644 requests granted. The 32-vCPU machine was shared and had a load
average of 164 to 240. It could not carry the whole rate: the mean was 92,000 operations a second, idle periods included, about
half of the schedule's. The lowest remaining lease that any client saw was 0.75 s, against 4.3 s with ten nodes on a quiet
machine.

## Overloaded machines

That run kept no record that could show the cause, so I repeated its conditions: 48 nodes on three cores of a shared machine for
90 s, with each thread's state and `schedstat` sampled every 0.15 s. The lowest leases were 2.5 s. There was no election, no thread waited for the disk for 0.7 s,
and the test process was not delayed. The coordinator was twice runnable for 0.9 s without a processor. A renewal needs the member, the
coordinator, a voter, the coordinator and the member in turn, and local clusters turn `high_priority` off. So scheduling delays are the
probable cause of the 0.75 s, with or without the election described next.

With the race detector and 32 tests at a time on three cores, nodes were suspended 54 times, although no thread waited over 1.7 s.
Coordinators stepped down 69 times. That is a fault of the product: one quorum check of over 1.5 s ended the term, and the election's round trips then
outlasted the leases. Only clusters of over 64 nodes adapted their timeouts to a slow leader. Now all do.

| Simulated delay of each message | Suspended node-seconds, before → after | With a stall of up to 1.5 s every 5 s |
|---|---|---|
| Up to 0.6 s | 0 → 0 | 97 → 0 |
| Up to 0.8 s | 0 → 0 | 147 → 0 |
| Up to 1.0 s | 39 → 0 | 499 → 22 |
| Up to 1.2 s | 703 → 0 | 941 → 89 |

Each figure sums eight runs of five nodes for 120 s. The race run then passed, with 19 suspensions and 26 step-downs, some of which its tests
cause. The cores were less contended then, so that is no controlled comparison. Some leases in the first run ended before any election, and
event loops were up to 4.2 s late. No timeout helps those.
