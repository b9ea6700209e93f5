# A canceled conversion from PR to CW had given up PR

**Found by** a model-made test of the fix in bug-conversion-returns-before-downgrade.md.

**Symptom.** `convert_async` raised `CancelledError`, although the lock was already in CW. The same test found that `timeout=sys.maxsize` raised `OverflowError`.

**Cause.** The task could be canceled while it awaited the confirmation of the final down-conversion.

**Fix.** That wait blocks the event loop, for at most 0.25 s. The timeout is limited.

**Tests.** `test_canceled_conversion_from_pr_to_cw_keeps_mode`.
