# Review of four loosened tests

Four commits changed a test or a benchmark so that it asked for less, or claimed to undo such a change. This is a model-made
review of each, by a model that did not write them. None was both necessary and as strict as what it replaced.

## d0fd0f7: the black-box test

| Change | Finding | Action |
|---|---|---|
| The short form's delays were multiplied by four | Weaker, on every machine. The reason holds only for small ones: the full load took 214 CPU seconds in 70 s | Restored from 8 cores on. It passed with 73,475 checked requests at a load average of 350. Smaller machines still run the reduced load, and `-long` the full one |
| A client that cannot connect records nothing | The old test was wrong for a daemon that does not listen yet, since no lock is lost. The replacement also excused a running daemon that drops new connections | Restored for every error except a missing socket and a refused connection |
| The mount is tested only as root | Needed: only root can force the removal of a killed mount. As root it is as strict | Kept |
| A client that dies of a signal that the test did not send fails the test | Stricter | Kept |

## de80691: the simulator's bound on busy runs

The old bound of 5,000 consecutive runs was wrong for slices of 1 to 4 units: the commit's seed made steady progress. The new
bound of 40,000 allows at most 160,000 units, an eighth of what the default slice allows, and still finds an endless loop. But an
engine that spins without any progress for 5,000 to 40,000 runs now passes. A replacement that is as strict counts only the
consecutive runs that do no work against 5,000, and bounds the units of work separately.

## d97e556: the benchmark's least cap

With 400 nodes and caps of 16 MiB, an asset that every node held did not fit in one group, which may take 4.5% of a cap. The
commit raised the default cap to 112 KiB for each node. The benchmark was right: the daemon refused locks although the cluster had
room. The larger default is removed. What remains is the least cap with which a cluster of that size can form at all.

## b52b25e: the cap of the squeezed seeds

The commit says that tripling the cap restores the check. It restores the links' share of the cap, but an overrun is caught
only when it exceeds the slack between the record limit and the cap. That slack is the link reserve, 24 KiB × (members + 2),
or half the cap if that is less. For five members it was 128 KiB before the commit and 168 KiB after it, against 56 KiB
before the reserve was tripled. So the commit made the check weaker still. A replacement that is as strict compares the
records with the record limit after every step, and also runs at the least legal cap.
