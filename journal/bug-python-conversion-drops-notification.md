# A FileLock missed `on_blocking` during its conversion

**Found by** a model-made test of the clients in this round.

**Symptom.** A holder converted from PR to EX through a symbolic link while a reader queued. It was never told, so a holder that releases on `on_blocking` blocked the reader for ever.

**Cause.** The names convert one by one. The notification for the first arrived while the primary name was still in PR, and was dropped as compatible.

**Fix.** Such a notification is kept, and examined again after the conversion.

**Tests.** `test_waiter_that_arrives_during_conversion_notifies_holder`.
