# A conversion to the same mode was confirmed before its value block was stored

**Found by** a model-made test of the core in this round.

**Symptom.** A PW holder stored two value blocks by converting to PW twice. The second call returned with the confirmation of the first, so a crash after it could lose a confirmed value.

**Cause.** The confirmation names only the handle and the mode, and the clients finished every pending down-conversion that it covered.

**Fix.** Go sends the second value at once, and asks for its confirmation after the first has arrived. Python waits for the first before it sends the second.

**Cost.** One more round trip, only when such conversions overlap.

**Tests.** `TestConfirmationDoesNotFinishLaterDowngradeToSameMode`, and Python's `test_confirmation_does_not_finish_later_conversion_to_same_mode`.
