# Two restarts, or conversions after one, used up the memory reserve

**Found by** the simulator, after model-made tests had broken the reserve three times.

**Symptom.** In a full cluster, two nodes restarted and their clients locked until they were refused. The cluster ended up to 7.7% of its caps above the watermarks, and in 3 of 100 seeds the next death left groups without a master.

**Cause.** All three earlier fixes inferred the use of the reserve from the coordinator's total, which is up to 2 s old. Two emptied nodes each took the other's free memory for their own, and one's empty report lowered the other's forecast. Conversions ignored the total.

**Fix.** A node above its admission watermark announces that on its links, with the existing `Load` message. The other nodes' new locks and conversions leave the sum of these excesses free, and no node's free memory counts against it (`node/reserve.go`).
Whoever admits a lock can thus hold all that the others must shed, whatever the cause. Only groups that are not yet rebuilt still need a forecast, which now ends a second after the rebuild. The same seeds end at most 1.1% above the watermarks.

**Cost.** Each node leaves the whole excess free, so a nearly full cluster refuses locks until the groups have moved. A node with an excess sends each peer a message a second.

**Tests.** `TestDeathAfterRefillLeavesEveryGroupMastered` combines restarts, drains, canceled drains, rejoins, conversions, late summaries and a new coordinator. It checks the total, and then the worst one or two deaths.

| Engine | Failed seeds |
|---|---|
| Without a check of the other nodes | 15 of 25 |
| [The first summary decides](bug-returning-node-uses-reserve.md) | 9 of 25 |
| [Each summary, with a forecast](bug-restarted-node-uses-reserve.md) | 10 of 50 |

A mutation keeps it sensitive. Its traffic carries enough `Load` messages without the announcements, so only the engine's tests check those. Also `TestConversionsLeaveTheExcessOfOthersFree` and `TestSuccessorLeavesRoomForGroupsThatAwaitTheirRebuild`.
