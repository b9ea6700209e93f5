# The simulator missed four double grants

**Found by** model-made tests with daemons.

**Cause.** Its successions moved only the predecessor's shards, its clients replayed at once, its nodes mostly skipped views, and a run used value blocks often or never.

**Fix.** `TestSeedsWithOverlappingFaults` has late replays, restarts during takeovers and other replays, views with several changes, consecutive views, occasional value blocks and queues of
2,100 writers. With each fix removed, it failed as follows, counting from seed 200,000. CI runs 3,000 seeds, so each bug also has a script.

| Fix removed | First seed | Violation |
|---|---|---|
| [Certificates](bug-certificate-of-other-shard.md) | 200,115 | A replay is refused |
| [Claims](bug-partial-copy-stale-claim.md) | 203,048 and 204,028 | Order; PR beside CW |
| [Replayed conversions](bug-replayed-conversion-granted.md) | 205,642 | An answer does not fit its request |
| [Repeated lookups](bug-request-answered-twice.md) | 204,614 | An answer does not fit its request |

With those fixes, seeds 200,000 to 299,999 broke neither exclusion nor retention. Six showed [incomplete dumps](bug-dump-omits-holder.md), one [a wrong order](bug-replayed-waiters-reach-child-out-of-order.md), and two a deadlock's victim
that the model did not expect. In the one that was traced, the model had missed a cycle through a ticket that no client had read. All nine pass now, as did seeds 400,000 to 414,999 of each of the three tests with restarts.
