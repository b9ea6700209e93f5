# A down-conversion that timed out never took effect

**Found by** a model-made test of the clients in this round.

**Symptom.** During a stall, a conversion to EX and then one to NL timed out. The lock stayed in PR, although a down-conversion is documented to take place.

**Cause.** Both clients first waited for the answer to the abandoned conversion, and gave up before they had recorded the new mode.

**Fix.** The mode changes at once, and the request is sent after that answer, or after a replay. With a changed value block the call still fails and keeps its mode, since a replay in the weaker mode would lose the block.

**Tests.** `TestDowngradeBehindAbandonedConversionTakesEffect`, `TestDowngradeBehindAbandonedConversionSurvivesRestart`, and Python's `test_down_conversion_behind_abandoned_conversion_takes_effect`.
