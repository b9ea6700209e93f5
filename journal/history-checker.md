# Checking a history at studio size

## Problem

Every benchmark must be checked, up to 120 million held locks and 75 million operations. The fence agent kills the
clients whose records matter most, clients are paused, and on separate machines the clocks differ by tens of
milliseconds while most locks are held for less.

## Recording

| Option | Outcome |
|---|---|
| Buffered writes | Not built. A kill loses the buffer, and a lost release reads as a violation |
| One `write` per record | Not built. It adds a system call to each request that is being timed |
| Shared mapping, with the length in the header | Chosen. 101 ns per record including the clock, and 9 bytes per record with delta encoding |

The header also holds the last time at which the client saw its locks valid, updated in place. The checker thus knows
where each holding interval ends before it reads a record. The lease deadline would be the wrong end: the agent kills a
client before it, and the next grant may follow at once. A suspension needs no record. If the client is valid again later,
its locks were in force throughout; if not, they ended, as far as it can prove, when it last looked.

After a power loss the header can be newer than the records, which would turn lost releases into violations. The reader
cuts a killed session at the first zero record.

## Exclusion

| Option | Outcome |
|---|---|
| A linearizability search | Not built. Sequence numbers already give the order, and a search does not stream |
| A list of holders per resource, compared at each grant | Not built. It is linear in the holders, and with a clock uncertainty it must shrink each interval, so it sees nothing of a lock held for less |
| The highest sequence number per resource and mode | Chosen |

The rule: while a lock is held, no conflicting grant with a higher number may have been received. It is tested at the
release, in constant time. With a clock uncertainty a grant is published that much later, and a 1 ms lock inside a long
one is still caught. Order between waiters needs no clock at all: tickets must rank as sequence numbers do.

One legal case breaks the obvious form of the rule. In a conversion from PR to CW the daemon acknowledges the grant
before the client sees it, so another CW can arrive while the client still believes in PR. During a conversion only the
modes that conflict with both count.

A history cannot show that an idle lock was dropped, since nobody asks for it. So a run ends with try-locks on a sample
of the held locks.

## Figures

A synthetic history of the full studio (96 sessions, 120 million held locks, then 5 minutes at 250,000 operations a
second on uniformly random resources) has 352 million records in 3.0 GiB. Checking it took 63 s on 12 cores of a shared
machine, with a peak of 8.3 GiB. A small history that fits in the caches runs at 22 million records a second on 32 cores.

Two deliberately broken builds ran as real clusters. With rebuilds that drop one lock in 50, a 3 s `heavy-master` run
reported 3 exclusion violations; the audit samples one frame in 50, and a second holder hides most drops. With new locks
allowed to pass waiters, a 3 s `migration-race` run reported 15 order violations.

## Measured clock offsets

On 96 machines the clocks drifted past the assumed 100 ms within half an hour, and the checker reported thousands of false
violations ([separate-machines.md](separate-machines.md)). The correction used then was a patch that was never committed.

| Option | Outcome |
|---|---|
| A larger uncertainty | Hides every overlap below it, and is still a guess |
| One offset for each machine, measured before the run | Misses the drift during the run |
| Offsets inferred from the order of the grants | Assumes the promises that it should check |
| Each load process probes one reference every 2 s | Chosen |

A sample is exact to half its round trip. One that a neighbor beats even after 0.1% of drift is dropped, so a congested
burst costs a few milliseconds instead of half its delay. The uncertainty is twice the worst bound of any session, and a
step of a clock widens it by the step. Three runs of four nodes on loopback, on an overloaded machine, gave 3.3 to 4.4 ms.
It has not run on separate machines yet. In `clock_test.go` a clock that is 450 ms ahead gives one false violation and
hides one real one without the samples. With them both verdicts are right, and an overlap of 30 ms is found.

The first version used a connected UDP socket, and passed its test. A rehearsal with one loopback address for each node
got no answer at all: a server that listens on every address replies from the one that the route selects.

## Delegated grants

A request record says whether it had `AllowDelegation`. Only a new NL, CR or PR lock with it may repeat the highest number
published before its request. Equal numbers remain a violation between conflicting grants and between two grants without the
option. For the last rule the checker keeps one more byte for each resource. The other checks needed no change, because they
compare only conflicting grants.
