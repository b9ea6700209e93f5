# A second black-box check

## Problem

Fragments, delegation, byte ranges, `lockcache` and the mount's kernel caches are newer than `test/independent`. A check
that shares its recorder or checker would also share its blind spots. A language model that wrote none of the product
therefore wrote `test/soak` from the promises and the user documentation, without reading the other checkers. The check
is model-made.

## Decisions

| Subject | Choice | Rejected |
|---|---|---|
| Fencing | `lease`, so the clients of a dead node keep running and recording, which is the harder case for exclusion | The local agent kills the recorder |
| Order of grants | By sequence number. Clocks only have to contradict it by more than a bound, so one checker serves one machine or many | A shared log needs a shared file system |
| Ranges | 16 bytes, each checked as a resource | A second checker for intervals |
| Irregular names | The first 16,000 distinct names below `/usr` | Generated names repeat their author's assumptions |
| Mount | Versions in file contents, sizes and renamed files, which must never go back | Hold times, because a program on a mount has no `Valid` |

## Can it fail?

Each of the ten checks rejects doctored records. Four bugs were also put into a copy of the product, for the short form:

| Bug | Violations |
|---|---|
| Ranges that share only one end byte do not overlap | 364 of exclusion, 36 of order |
| A recalled delegate does not register its locks | 5 of exclusion, 3 of the mount, 4,197 of retention |
| The mount never invalidates an inode | 8 of the mount |
| `Valid` ignores the lease | None in one run, 34 of exclusion in a second |

## Mistakes in the test

- The last bug probably escaped because the fence fell into a pause of the load. The harness now records its own wait for
  the dead node's lock.
- The first run reported 214 violations of exclusion. The recorder had extended a lock's old mode past the grant of its own
  conversion.
- A coverage build of the daemons showed that no fragment was sealed while delegated, and that no seal ended. Filling now
  starts late in every second period, and most directories rest for 64 s. A run of 150 s then reached both, but not the end
  of a seal during a delegation, nor a registration that is refused for memory.

## Results

| Commit | Minutes; fault seed | Violations |
|---|---|---|
| a3fc4d8 | 30; 1 | None in 9.2 million records and 147 faults |
| 2d5c942 | 30; 2 | None in 8.8 million records and 153 faults |
| 35ffbbf | 8; 3 | None in 2.4 million records and 39 faults |
| 8289a86 | 6; 3 | None |

Of 100,000 simulator seeds, on nine successive commits, six failed: five by bugs in the engine, and one by a
[wrong check](loosened-tests.md). All six pass on 35ffbbf, as do 15,000 new ones.
