# Flat names caused thousands of migrations a second

**Found by** a model-made simulation of the policy.

**Symptom.** With names that share no group, 96 simulated nodes made 4,900 migrations a second in their first 10 s.

**Cause.** Nothing limited the moves for affinity while the forecast had too few samples.

**Fix.** Each node may start its share of 1,000 such moves a second, and save up those of 5 s. Below eight nodes there is no limit: it kept a shot of 5,000 flat names from following its only user.

**Cost.** Workloads with very small groups become local more slowly.

**Tests.** `TestFlatNamesCauseNoMigrationStorm`.

**Open.** With binary names and stale reports, one seed ends at 7 migrations a second on six nodes, where the test allows 6. All are moves for affinity, among 60,000 groups, and the rate falls to 3.8 to 5 from 100 s on, as with frames.
Raising the least cost of a move from three visits to four passed that test, but failed `TestLargeShotIsLocalFromItsSecondPass` for five shapes, so it was undone. `TestBinaryNamesSettleWithStaleReports` is expected to fail.
