# The first server of a second rack got all requests refused

**Found by** a model-made review of the watermarks, and shown in the membership's simulator.

**Symptom.** Six servers of one rack admitted 4.7 GB. After a server of another rack had joined, the seven admitted 0.7 GB.

**Cause.** A single rack is no failure domain. With the second, the reserve must cover the first, which one server cannot hold.

**Fix.** If a join lowers the sum of the watermarks by a tenth, and the locks do not fit below that, the growth of the reserve counts as the caps of a lost rack. The reserve then grows with each further join, or once the locks fit.

**Cost.** Until then it does not cover the first rack, as it did not before the join. A cluster that stays so uneven gets the low watermarks once it is nearly empty.

**Test.** `TestFirstServerOfASecondRackLowersNoWatermarkOfAFullCluster`.
