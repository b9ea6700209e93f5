# Indexing byte ranges

Every decision compared all ranges of a resource, and fixed limits of 4,096 locks and 1,024 waiters bounded a step. Both failed users: 24
owners with 200 shared bytes each got `ENOLCK`, and a queue took quadratic time.

| Seconds to serve a queue (3 local nodes, heavily shared machine) | 100 | 1,000 | After: 100 | 1,000 |
|---|---|---|---|---|
| Go client, readers and writers of one range | 0.017–0.018 | 0.60–0.74 | 0.012–0.023 | 0.10–0.12 |
| Mount, writers of one byte that each hold another byte | 0.12 | 4.9 | 0.21 | 1.5 |

## Which waiters a release examines

| Option | Cost |
|---|---|
| All that overlap the released range | Still quadratic for one queue |
| Those that depend on the released holder, moved as one list to the next holder | Linear for one range, quadratic once whole-file and single-byte waiters alternate |
| **Each depends on the latest earlier waiter that it must wait for** | One or two examinations for each waiter |

"Latest" is the worst choice if waiters cancel from the tail, so a repeated examination picks the conflict nearest to the treap's root,
which is a random one. A waiter that may pass the earlier ones cannot depend on them. It follows a waiter for the same range that a holder blocks.

## The trees

Treaps in arena cells, by range and by owner. The highest last byte of a subtree does not suffice, since an owner's own overlapping
ranges are no conflicts and would each be visited. A node therefore also has the highest last byte of any other owner. The first version
lost that value on a tie; the comparison with a plain reference model found it, and the simulator did not.

Finding the waiters that an owner passes, and a deadlock probe's blockers, are graph searches. They pause after 4,096 record accesses, and
their position is a sort key, so it survives changes. The first version took its worklist as a stack: 9,200 accesses for each of 10,000
randomly overlapping waiters, against 480 for each of 1,000. In ticket order, finished subtrees stay finished and can be skipped.

`TestRangeWorkGrowsWithTheQueue` counts record accesses for fourteen loads. From 1,000 to 10,000 locks they grow 11 to 14.5 times.

An owner that gains a range may pass more waiters. Examining all of its waiters again grew 145 times for three owners that queue on each of
many bytes. Only those that the new range blocks through others can change, so a short search from that range finds them.

## Costs

- A holder takes 6 cells at the master and a waiter 14, where they took 3 and 4.
- A grant has the whole queue examined again if it blocks many waiters and its owner also has 64 or more.
- Each waiter's deadlock probe searches by itself, so n waiters in a chain of partial overlaps cost n² in all, in bounded steps.
- The Go client's `RangeOwner` moved its slice on each change, and now uses a B-tree. Python's replanned all ranges, and now only the neighbors.
