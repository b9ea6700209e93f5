# Four links without lock traffic took over 30 s

**Found by** an earlier model-made test. **Symptom.** The verdict came 19.5 s after the reports. **Cause.** Four reported links counted as congestion.

**Fix.** A link is also broken after 15 s of reports in which no probe of either end was slow, and no member was a suspect or stalled.

**Cost.** Congestion that delays only lock traffic is tolerated for 22 s instead of 26.5 s. One slow probe can still select the long timeout.

**Tests.** `TestFourLinksWithoutLockTrafficAreJudgedInTime`, `TestOneSignOfCongestionKeepsTheLongTimeoutOfFourLinks`.
