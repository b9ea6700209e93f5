# A PR try-lock failed beside a lock that had been converted from CW to PR

**Found.** A model-made test of the clients found it. It showed in 6% of the rounds.

**Cause.** The conversion returned as soon as the client had sent the downgrade from PW, which the master had not applied yet.

**Fix.** The conversion waits for the confirmation. If its timeout ends first it still succeeds, since the new mode is held.

**Cost.** A second round trip for a conversion between PR and CW.

**Test.** `TestConversionFromPRToCWReturnsOnceOldModeHasEnded` and `test_old_mode_has_ended_when_conversion_from_cw_to_pr_returns`
failed without the fix. `TestLateralConversionEndsTheOldModeOnlyAfterItsGrant` now confirms the downgrade before it expects the
result.
