# One large cap stopped the other servers, and was not covered by the reserve

**Found by** a model-made test.

**Symptom.** Raising one of three caps from 16 to 128 MiB took all admission watermarks from 57% to 14%, and the unchanged servers refused every request. With 1.5 GB, the large server's death left thousands of groups unmastered.

**Cause.** All servers got one fraction of their caps, as if the largest were full. A floor of 10% then admitted more than the survivors held.

**Fix.** Each server gets the fraction that equal servers would have, but of an effective cap. That is the highest limit on all caps with which the admitted total fits on the survivors. Shares, shards and the bounds of caches follow it.
Memory that no failure needs is a surplus, which the server's own clients may use, since their records end with it.

**What failed.** The first version summed caps. The property test showed that the smallest caps hold less, because half of one is for links, so the reserve sums record limits.

**Cost.** A server that is larger than all others masters no more than they can take over. The total that a cluster admits is about the same.

**Tests.** `TestReserveHoldsForEveryMixOfCaps`, `TestLargerCapsLowerNoWatermarkOfASmallServer`, `TestLargeServerLowersNoOtherWatermark`, `TestSurvivorsHoldTheGroupsOfALargeServer`, `TestShardsFollowTheEffectiveCaps`.
`TestOwnClientsOfALargeServerUseItsSurplus` guards what worked before.
