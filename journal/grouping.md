# Grouping

The choice of digits, and the groups of names without a number, were replaced by [fragments.md](fragments.md).

## Problem

A directory entry, a master record and three copies of a 130-byte name for each file cost more than the 88 bytes a
resource that the memory target allows. And each first use of a file costs a directory lookup, so playing back a shot would pay
one for every frame.

## Options

| Option | Verdict |
|---|---|
| No grouping | The `0` row below. |
| Group by parent directory | A directory has no bound on its files, so a group would have to split, and inode names have no parent. |
| A caller-supplied key | Two callers that disagree would get two masters for one name. |
| Remove the last digits of the name | A pure function with a bounded group. Chosen. |

## How many digits

`loftlock bench --nodes 8 --resources 2000000 --duration 12s --set group_digits=N`, `studio` with frame names, one run
each, side by side on a shared 32-core VM. Each resource has two locks.

| Digits | Bytes per resource | Lookups, of all acquires | Local grants | p99 µs | Hot shot 90% local, median | Migration pause µs |
|---|---|---|---|---|---|---|
| 0 | 435 | 29% | 20% | 1,081 | never | 280 |
| 2 | 142 | 4.1% | 56% | 807 | 1.08 s | 476 |
| 3 | 142 | 3.3% | 56% | 770 | 0.56 s | 731 |

Going from 0 to 2 gains nearly everything. Three digits halve the time for a shot to follow its user, because a shot
is then fewer groups, and save no memory. I kept 2. This workload's sequences have at most 480 frames, so it does not
show the cost of 3: a full group is ten times as large to freeze and move, and with inode names it ties 1,000 unrelated
files to one master. The setting is there for a site whose names are all frames.

The key records the offset of the removed digits. Without it, `a12b` and `ab12` would be one file.
